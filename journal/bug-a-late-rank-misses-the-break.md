# When every rank leaves a `Replica`'s loop with `break`, one that is late waits until `timeout`

Status: open

**How it showed.** Two tests of checkpoints had `break` as the first statement of a body, and failed when [ranks were made late](tests-and-chance.md#ranks-that-are-early-or-late).
With one rank 0.12 s late for the iteration, it failed every time: that rank raised `Timeout`. No sum was wrong.

**Cause.** `break` aborts the attempt, and a rank enters an attempt without waiting for the others. So one that comes after the view change is in the next attempt. That begins by comparing the replicas,
which waits for the ranks that have left the loop. It can't happen once the body has completed a call of all ranks, such as `dist.barrier()`.

**Fix.** None has been built. One was weighed: each attempt could start a barrier of its own, for which only a `break` waits. That adds a step to every iteration, and Python doesn't tell a `break` from an error in the body, which would wait too.

**Test.** `test_a_rank_that_is_late_reaches_the_break_that_the_others_have_taken` in `tests/test_replica_break.py` is expected to fail.

**Cost.** None known.
