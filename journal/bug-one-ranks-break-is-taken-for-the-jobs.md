# A `break` of one rank alone makes a replacement leave the loop too

Status: open

**How it showed.** In an independent check, rank 0 caught an error in its body, left by `break`, and trained on in a second loop that only it reached. Rank 1's replacement passed the first loop, and ended its training at iteration 3 of 5, with no error. Rank 0 got `Timeout`.

**Cause.** It came with [the fix for a loop that all have left](bug-a-replacement-trains-in-a-loop-that-was-left.md), which takes a donor's `break` for the job's. That fix stays, since the old bug spoilt the averages of a far more usual script.

**Fix.** In part. The comparison that follows every abort now also tells which loops the ranks are in. If the next commit has a rank that is still in the loop, the `break` no longer counts.
It stays open if there is no such commit, since the others are out or die at once. Nothing then tells one rank's `break` from the job's. Of three or more loops at a time, only two are seen. So all ranks should still break, and one that has an error of its own should raise it.

**Test.** In `tests/test_replica_early_exits.py`, `test_a_rank_may_fall_back_to_another_loop_by_a_break_of_its_own` shows what is fixed. `test_a_rank_may_break_alone_just_before_the_other_dies` is expected to fail.

**Cost.** 16 more bytes in a step of each comparison, and one more entry in the state that a heal carries.

**Attempts to break it.** An independent check made one rank 2 s late after every commit, and the first test still passed.
Another found that the fix [misleads a replacement if the ranks break one after another](bug-breaks-in-different-iterations-mislead-a-replacement.md).
