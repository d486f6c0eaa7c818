# On older kernels a periodic signal hung a large call for ever, past its timeout

Status: fixed

**How it showed.** Before mid-2024, any signal made `fallocate` on shared memory undo its work. A profiler's timer is enough. It was shown only with a
seccomp filter in place of such a kernel.

**Cause.** The whole piece was tried again, and was interrupted again. Most copies of inputs no longer use `fallocate`, but shared arrays do, and so
does everything when memory is short.

**Fix.** Each interruption halves the piece, down to 256 KiB.

**Test.** `test_a_shared_array_is_made_although_signals_keep_interrupting` in `tests/test_shared_memory.py`, with the same filter. No such kernel was
run.

**Cost.** None known.

**Attempts to break it.** An independent check only read the fix and ran its test, and found nothing.
