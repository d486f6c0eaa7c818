# The error of a late `update` misses the `try` of a loop that reads the count after every block

Status: fixed

**Fixed** by [waiting for a vote's outcome](../../design/a-vote-is-not-the-callers.md). No `update` is late, and no vote outlasts its block. The tests are in `tests/api/test_votes.py` and `tests/test_c.py`.

**How it showed.** An independent check ran two replicas in a `while True` that catches `Timeout` and `MemoryError` around its block, then sets `done = comm.committed`, and breaks by that.
Leaving a block timed out, by a paused agent or a slow peer, and the late `update` raised `MemoryError`. That came from the line after the `try`, and ended the rank and with it the job.
At 64d2354 the next block raised it, the loop caught it, and the rank loaded its peer's state and finished. It still does with `while comm.committed < n`, or `if comm.committed >= n: break`.

**Cause.** [The fix for checkpoints](a-checkpoint-passes-for-the-loops-test.md) gives such a loop the extra wait, which raises an error of `update` at once, so that no line saves half an update.
The loops that get that wait since they count by their own state have the same fault.

**Fix.** None was built. If the error were kept for the next block, a loop that doesn't catch it would first write a checkpoint of the half-updated state, in silence.
The earlier wait stays too. Without it a single timeout gives a checkpoint a wrong count, while this takes a timeout and a failing `update` in the same iteration, and is loud.
Put the count in the loop's test, or run with `--restart`.

**Test.** `test_a_loop_that_reads_the_count_after_every_block_can_catch_a_late_updates_error` in `tests/test_late_update_checkpoints.py` is expected to fail.

**Cost.** None.
