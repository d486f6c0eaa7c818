# After a timeout from leaving a block, a checkpoint may get a count that is ahead of its state

Status: open

**How it showed.** An independent check attacked [the fix of that count](bug-count-is-ahead-of-a-copied-state.md). A loop caught the `Timeout`, and after every block copied its state and then read `comm.committed`. One checkpoint had two updates, and said three.
That was so if the loop counted by its own state, if it tested the count after the checkpoint, and if both read the count through one helper function.

**Cause.** A line that has read the count between all of the loop's blocks passes for its test. So it waits for the open vote, and runs `update`.

**Fix.** None tried. Read the count before copying the state, or keep a count in the state.

**Test.** `tests/test_late_update_checkpoints.py` is expected to fail.
