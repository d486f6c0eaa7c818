# After a timeout from leaving a block, a checkpoint may get a count that is ahead of its state

Status: fixed

**Fixed** by [waiting for a vote's outcome](../../design/a-vote-is-not-the-callers.md). No `update` is late, and no vote outlasts its block. The tests are in `tests/api/test_votes.py` and `tests/test_c.py`.

**How it showed.** An independent check attacked [the fix of that count](count-is-ahead-of-a-copied-state.md). A loop caught the `Timeout`, and after every block copied its state and then read `comm.committed`. One checkpoint had two updates, and said three.
That was so if the loop counted by its own state, if it tested the count after the checkpoint, and if both read the count through one helper function.

**Cause.** A line that has read the count between all of the loop's blocks passes for its test. So it waits for the open vote, and runs `update`.

**Fix.** In part. That line can't just be given the old count: it looks the same as one that picks the next batch, which needs the new one. So the wait comes earlier, before the copy is made.
The communicator notes the lines that lead to each read. If such a read follows the block's statement, and is not in a test that ends the loop, the loop gets [the extra wait](late-update-comes-after-the-loops-test.md).
If that runs out, no read waits until the next block has raised the error, and then the same is done again.

The bug remains wherever there is no extra wait: without source, under a debugger, with a `with` or `finally` around the block, if the handler changes an input of `update` or copies the state, or if `update` may open a file.
It also remains for a read in a helper that the loop's test shares, until a checkpoint has called it once. No code of ours runs there between the failure and the copy, and by the read it is too late. Read the count before copying the state, or keep a count in the state.

**Test.** In `tests/test_late_update_checkpoints.py`, `test_a_checkpoint_after_every_block_gets_the_count_of_its_state` has the three loops, with up to three waits that run out. Two tests there are expected to fail: one has a lock around the block, and one no source.

**Cost.** Each read of the count walks the stack. Such a loop waits some lines earlier than it did, with [what that brings](extra-wait-delays-a-loop.md). An error of its late `update` is raised at that line, and not by the next block. If one of those lines is what ends the stall, the wait runs out, and the next block raises `Timeout`.

**Attempts to break it.** An independent check ran thirteen loops on two replicas, with an agent paused or a peer slow for one to three timeouts, here and at 64d2354. They include the loop of docs/api.md with a handler added, and others with `continue`, `suppress`, `break`, epochs or a helper.
No sum or checkpoint was wrong, and a loop that counts by its state now saved the right count. Those with `while comm.committed < n` behaved as before. Two seeds of `testing.checks.voters` gave no violation.
One loop broke: [it no longer catches an error of its late `update`](a-late-updates-error-misses-the-loops-try.md).
