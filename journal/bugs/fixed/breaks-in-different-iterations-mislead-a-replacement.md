# If the ranks `break` in different iterations, a replacement may train in the loop that all have left

Status: fixed

**How it showed.** In an independent check, rank 0 left a loop in iteration 1, and rank 1 in iteration 2. Rank 1 died in the next loop. Its replacement trained with the first loop's body, and the job ended with other weights, with no error.

**Cause.** It came with [the withdrawal of one rank's `break`](one-ranks-break-is-taken-for-the-jobs.md). Rank 0's no longer counted once rank 1 had committed in the loop, and rank 0 never heard that rank 1 then left too.

**Fix.** The comparison also tells which loop a rank has just left. A withdrawn `break` counts again if another rank has left that loop, and none is seen to be in it. If that rank is lost before the next commit, its `break` is [still not known](one-ranks-break-is-taken-for-the-jobs.md), and a replacement stays in the first loop.
This has since given way to [one count that all ranks keep alike](a-replacement-forgets-the-breaks.md).

**Test.** `test_a_replacement_passes_a_loop_that_the_ranks_have_left_one_after_another` in `tests/test_replica_early_exits.py`.

**Cost.** 16 more bytes in a step of each comparison, and one more entry in the state that a heal carries.

**Attempts to break it.** A second reader followed three ranks that break in turn, and one that breaks alone, and found only the limit of two loops. An independent check then ran three such ranks with kills, and found [a case that was still wrong](a-replacement-forgets-the-breaks.md).
