# A loop tested its count before its late `update`, and lost a batch or overran

Status: fixed

**How it showed.** `train_until(2); train_until(4)` with one source of batches trained on a, b, d and e, since [a void pass](void-block-costs-a-right-loop-a-batch.md) took c. A `for` with a `break`, a test that calls a method,
a loop with two blocks, and one with `agree=` each made an iteration too many. None got an error.

**Cause.** No code of ours ran between the loop's handler and its test.

**Fix.** If a way out of the loop tests something that `update` can reach, a trace function on the loop's frame waits once more for the outcome, as the loop leaves the statement that holds the block (`python/driftsum/_catch_up.py`).
It doesn't if the loop ends anyway, or if a `with` or `finally` is around the block, since `update` may need that. Nor does it [in three cases that did harm](extra-wait-harms-right-loops.md), without source, in an exception's handler, under a debugger, or if a generator yields first.
For those, and if this wait runs out too, [all is as before](late-update-reads-what-no-snapshot-covers.md).

**Test.** `tests/test_late_update_catching_up.py`, and five cases in `tests/test_late_update_passes.py` and `tests/test_late_update_void_blocks.py`. Four loops with a stand-in for the block also ran on Python 3.10, 3.12 and 3.13.

**Cost.** The line after the `try` may come one `timeout` later. P6 holds, since leaving has raised in time and this wait has the same limit. But a loop that goes on sees its next `Timeout` that much later,
and a line there that would end the stall, such as one that wakes a peer, is late too.

**Attempts to break it.** An independent check ran ten loops here and at 64d2354, most with a paused agent. It found [six kinds of harm that are now fixed](extra-wait-harms-right-loops.md), and [delays that remain](extra-wait-delays-a-loop.md).
Two ranks with `agree=` over real Gloo, of which one got `Timeout` and one `NoQuorum`, made four iterations of four, and five at 64d2354. The tests pass on Python 3.10, 3.12 and 3.13 with the real library, but without PyTorch.
P6 holds as it is written, since each wait has its own limit. But the time from the end of a body to the loop's next line can be twice `timeout`.
