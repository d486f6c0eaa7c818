# When every rank leaves a `Replica`'s loop with `break`, one that was late waited until `timeout`

Status: fixed

**How it showed.** Two tests of checkpoints had `break` as the first statement of a body, and failed when [ranks were made late](../../checking/tests-and-chance.md#ranks-that-are-early-or-late).
With one rank 0.12 s late for the iteration, it failed every time: that rank raised `Timeout`. No sum was wrong.

**Cause.** `break` aborts the attempt, and a rank entered an attempt without waiting for the others. So one that came after the view change was in the next attempt. That begins by comparing the replicas,
which waited for the ranks that had left the loop.

**Fix.** Every attempt now makes [a step of all ranks before its body](a-new-seed-is-seen-late.md). So no rank reaches its `break` until all are in that attempt, unless another fault has aborted it. A rank for which the `break` aborts that step still runs its body.

**Test.** `test_a_rank_that_is_late_reaches_the_break_that_the_others_have_taken` in `tests/test_replica_break.py`.

**Cost.** That step.

**Attempts to break it.** An independent check left 60 loops in a row on four ranks that were late at random: before the forward pass, after backward, and on a flag from an `all_reduce`. All ranks left each at the same iteration. But [a replacement came back in a loop that had been left](a-replacement-trains-in-a-loop-that-was-left.md).
