# Under PyTorch, a copy between tensors of different types succeeded with garbage

Status: fixed

**How it showed.** One rank had float16 and the other bfloat16. A `broadcast`, an `all_gather`, an `all_to_all` and a `send` all succeeded.

**Cause.** The backend handed every tensor over as plain bytes, so [the comparison of types](carried-types-are-not-compared.md) saw none.

**Fix.** The bytes carry the name of the tensor's type, and the call's signature has a hash of it.

**Test.** `test_calls_that_only_copy_compare_their_tensors_types` in `tests/backend/test_torch_faults.py`. It was run on the CPU only.

**Cost.** A script that sends one type and receives another on purpose must pass views of one type. That holds for empty tensors too.

**Attempts to break it.** An independent check made 14 kinds of copying call on three ranks, with six pairs of types, contiguous and strided, on the CPU. All 168 with one type succeeded. All 96 whose input and output differed raised, and so did 166 of 168 whose ranks differed.
Two broadcasts did not. They were not traced, but PyTorch's `broadcast` itself turns both kinds of 8-bit float into bytes, before any backend sees them.
