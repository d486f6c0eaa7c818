# Many CUDA operations in flight used up the process's file descriptors

Status: open

**How it showed.** With the usual limit of 1,024, all of 1,500 small calls behind a straggler ended in `AgentLost`.

**Cause.** Each staged call held a shared buffer, and so a descriptor, however small it was.

**Fix.** Calls under 64 KiB, and those beyond 256 shared buffers, go through PyTorch's own pinned memory. For what follows a call that can't
be staged at all, see [the shifted calls](../fixed/calls-shift-after-a-failed-operation.md).

**Test.** The check `stages_many_calls_with_few_descriptors` in `tests/backend/cuda_checks.py` needs a GPU. **The fix is written, but not yet run on a GPU.**

**Cost.** Those calls take one more copy on the CPU.

**Attempts to break it.** Read only, by an independent check without a GPU, which found nothing.
