# `driftsum drain` reported a failure, and drained

**Found by** an independent check of the promises under faults.

**How it showed.** After a reset of its connection it exited with 1, which promises that nothing has changed.

**Cause.** A lost answer was taken for a refusal.

**Fix.** It asks again. If it can't learn the outcome, it exits with 3.

**Test.** Its reproducer.

**Cost.** None.
