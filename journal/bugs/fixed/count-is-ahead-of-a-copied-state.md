# Reading `comm.committed` changed the state that a checkpoint had just copied

Status: fixed

**How it showed.** After a `Timeout` from leaving a block, a script copied its state and then read the count. The checkpoint had two updates,
and said three. This came with [the fix of late updates](late-update-reads-a-cleared-gradient.md), and was in no release.

**Cause.** Any read of the count outside an `except` waited for the open vote, and ran `update`.

**Fix.** Only the loop's test does so: a line that has read the count before each of this loop's blocks. Any other gets the count of the
state as it is. A checkpoint that is written before every block, and ahead of any other read of the count, still passes for that test.

**Test.** `test_a_checkpoints_count_is_that_of_the_state_copied_before_it` in `tests/test_late_updates.py`.

**Cost.** Each read of the count, and each call of `iteration`, notes its caller's line.

**Attempts to break it.** An independent check tried nine loops. The count was right at the head of the body, from a thread, and after a copy in the handler if the loop tested `comm.committed`. But in four
[a checkpoint passed for the loop's test](a-checkpoint-passes-for-the-loops-test.md).
