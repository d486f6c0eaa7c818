# An asynchronous operation read its Python arguments only when its turn came

Status: open

**How it showed.** While the GPU was behind, a script set `tensor.data = next_bucket`, or refilled the list that it had given to
`reduce_scatter`. All four calls gave the last bucket's sum.

**Cause.** Operations are generators, whose bodies run later on a worker's thread.

**Fix.** The call copies its lists, and takes its own views of its tensors.

**Test.** In `tests/backend/test_torch_order.py`: `test_a_call_takes_its_arguments_as_they_are`. The check `takes_its_arguments_at_the_call` in
`tests/backend/cuda_checks.py` needs a GPU. **The fix is written, but not yet run on a GPU.**

**Cost.** A view for each tensor of a call.

**Attempts to break it.** An independent check read the fix and ran its test again, and found nothing. It tried no attack of its own.
