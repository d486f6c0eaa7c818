# Under `Replica`, an attempt that was aborted after its block had timed out left its traces

Status: fixed

**How it showed.** A buffer that counts bodies ended one too high, with no error. Running means and random generators would be as far ahead.

**Cause.** `Replica` puts back what an aborted body has changed as it leaves the block. If the outcome was not known by then, it never did.

**Fix.** The attempt keeps that step, and takes it when it learns of the abort.

**Test.** `test_an_attempt_that_is_aborted_after_its_block_leaves_no_trace` in `tests/test_replica_late_updates.py`.

**Cost.** The copies of the buffers live until the next attempt. What the script does to buffers, modes or the optimizer's settings between the timeout and
its next iteration is put back too, if the attempt is aborted.

**Attempts to break it.** An independent check read the fix and ran its tests, and found nothing beyond the cost above.
