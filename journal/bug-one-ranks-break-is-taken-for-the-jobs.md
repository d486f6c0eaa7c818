# A `break` of one rank alone makes a replacement leave the loop too

Status: open

**How it showed.** In an independent check, rank 0 caught an error in its body, left by `break`, and trained on in a second loop that only it reached. Rank 1's replacement passed the first loop, and ended its training at iteration 3 of 5, with no error. Rank 0 got `Timeout`.

**Cause.** It came with [the fix for a loop that all have left](bug-a-replacement-trains-in-a-loop-that-was-left.md), which takes a donor's `break` for the job's. That fix stays, since the old bug spoilt the averages of a far more usual script.

**Fix.** None has been built yet. The ranks could agree in the next attempt whether all have left, which would help if at least two replicas are present. Until then all ranks must break, and one that has an error of its own must raise it.

**Test.** `test_a_rank_may_fall_back_to_another_loop_by_a_break_of_its_own` in `tests/test_replica_early_exits.py`, which is expected to fail.

**Cost.** None known.
