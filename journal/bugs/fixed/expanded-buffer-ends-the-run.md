# A model with an expanded buffer could not be trained

Status: fixed

**How it showed.** With a buffer such as `torch.arange(4).expand(3, -1)`, a healthy run ended at its start, with an error from PyTorch.

**Cause.** `Replica` copies the first replica's tensors into each of the others, and an expanded tensor can't be written to.

**Fix.** One that has the right value already is left alone. One that differs between replicas [was mended later](expanded-buffer-cannot-take-another-value.md).

**Test.** `test_a_model_may_have_an_expanded_buffer` in `tests/test_replica_leftovers.py`, with and without a replacement.

**Cost.** None known.

**Attempts to break it.** An independent check put such a buffer beside a `BatchNorm`, and killed and replaced a rank: the bits were those of an undisturbed run.
A persistent expanded buffer is still refused, and PyTorch's own `load_state_dict` can't take one either.
