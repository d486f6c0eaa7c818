# An operation had no timeout while the caller's CUDA stream was stuck

Status: open

**How it showed.** With a timeout of 2 s, a call returned only after a kernel of 15 s. Behind an NCCL kernel whose peer is dead, only NCCL's
watchdog would have ended it.

**Cause.** The worker waited for the inputs in CUDA, where a wait has no limit.

**Fix.** Another thread does that, and the operation waits for that thread for its timeout. It then raises `Timeout`, having used no step.

**Test.** In `tests/backend/test_torch_order.py`: `test_inputs_that_the_gpu_never_computes_end_in_a_timeout`, with a stand-in for CUDA's event. The
check `times_out_behind_a_stuck_stream` in `tests/backend/cuda_checks.py` needs a GPU. **The fix is written, but not yet run on a GPU.**

**Cost.** A short-lived thread for each operation whose inputs aren't ready when its turn comes.

**Attempts to break it.** Read only, by an independent check without a GPU, which found nothing.
