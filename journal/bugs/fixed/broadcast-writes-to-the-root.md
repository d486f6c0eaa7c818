# `broadcast` wrote to the root's tensor

Status: fixed

**How it showed.** A root that broadcast weights from `np.load(mmap_mode="r")` died of SIGSEGV, and an expanded tensor raised.

**Cause.** The root took the result as every other rank does.

**Fix.** The root borrows the result, and drops it.

**Test.** In `tests/backend/test_torch_order.py`: `test_a_broadcast_only_reads_the_roots_tensor`.

**Cost.** None known.

**Attempts to break it.** An independent check read the fix and ran its test again, and found nothing. It tried no attack of its own.
