# A `break` of one rank alone makes a replacement leave the loop too

Status: fixed

**Fixed** by [deciding at the `break`](../../design/a-kill-at-a-break.md). A rank that leaves alone gets `ConfigError`. The tests are in `tests/replica/test_breaks_and_kills.py`.

**How it showed.** In an independent check, rank 0 caught an error in its body, left by `break`, and trained on in a second loop that only it reached. Rank 1's replacement passed the first loop, and ended its training at iteration 3 of 5, with no error. Rank 0 got `Timeout`.

**Cause.** It came with [the fix for a loop that all have left](a-replacement-trains-in-a-loop-that-was-left.md), which takes a donor's `break` for the job's. That fix stays, since the old bug spoilt the averages of a far more usual script.

**Fix.** In part. The comparison that follows every abort now also tells which loops the ranks are in. If the next commit has a rank that is still in the loop, the `break` no longer counts.
It stays open if there is no such commit, since the others are out or die at once. Nothing then tells one rank's `break` from the job's. So all ranks should still break, and one that has an error of its own should raise it.

No rule can be right for the rest. Take two scripts: in one only rank 0 breaks, and in the other both would. Rank 1 dies before its test. Rank 0 has made and heard the same calls in both, and so gives the same state, but the replacement must stay in the one and pass in the other. Nor does it help to have heard that rank 1 ran the aborted body to its end, since its test may have met a stand-in.
Only the body knows, so we tried to ask it: until the next commit, a replacement stayed in the loop, to `break` there by itself. That mended the open test. But it broke a script that agrees on its `break` by an `all_reduce`, which the replacement then made alone, and the job ended with `Timeout`. That script is the more usual, so the attempt was dropped.
The same holds if the last rank in the loop breaks and is lost before the next comparison: to the others it looks like one that never would have.

**Test.** In `tests/test_replica_early_exits.py`, `test_a_rank_may_fall_back_to_another_loop_by_a_break_of_its_own` shows what is fixed. `test_a_rank_may_break_alone_just_before_the_other_dies` is expected to fail. `test_a_replacement_passes_a_loop_that_all_have_only_just_left` is the script that the attempt broke.

**Cost.** That of [the present form of the fix](a-replacement-forgets-the-breaks.md).

**Attempts to break it.** An independent check made one rank 2 s late after every commit, and the first test still passed.
Another found that the fix [misleads a replacement if the ranks break one after another](breaks-in-different-iterations-mislead-a-replacement.md).
