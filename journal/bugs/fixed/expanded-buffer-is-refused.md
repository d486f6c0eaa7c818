# A module in `state` with an expanded buffer that isn't persistent was refused

Status: fixed

**How it showed.** An independent check gave a teacher the buffer `torch.arange(4).expand(3, -1)`. A healthy run raised `ConfigError` at its start.
That came with [the heal of such buffers](heal-is-no-exact-copy-of-a-second-model.md), so f7d8a68 doesn't have it.

**Cause.** A heal and an abort copy into each buffer, and PyTorch can't write to an expanded tensor.

**Fix.** One that has the right value already is left alone. If a replacement's has another value, its heal still raises.

**Test.** `test_a_module_in_state_may_have_an_expanded_buffer` in `tests/test_replica_rare_lines.py`.

**Cost.** None known.

**Attempts to break it.** An independent check ran no script with such a teacher, but called the function that writes to it on five odd kinds of expanded tensor, and all were right. A model with a *persistent* expanded buffer is still refused at the start, with `ConfigError`.
