# A timeout of exactly 30 minutes, and `barrier(timeout=)`, were ignored

Status: fixed

**How it showed.** Both waits ended after `DRIFTSUM_TIMEOUT`.

**Cause.** The backend took any 30 minutes for PyTorch's default, and never read a barrier's options.

**Fix.** It looks whether PyTorch's own function holds the default object or another, and passes a barrier's timeout on.

**Test.** In `tests/backend/test_torch_order.py`: `test_a_timeout_of_thirty_minutes_and_a_barriers_own_count`.

**Cost.** A framework that passes its own 30 minutes now overrides `DRIFTSUM_TIMEOUT`, as any other value did.

**Attempts to break it.** An independent check read the fix and ran its test again, and found nothing. It tried no attack of its own.
