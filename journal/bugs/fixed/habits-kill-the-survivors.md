# A script that passed a healthy run killed every survivor at the first fault

Status: fixed

**How it showed.** It was enough to `SUM` the loss, to make a collective in `on_commit`, or to check that the loss is finite.

**Cause.** A call that lacked a replica raised `Incomplete`, and an aborted one gave zeros.

**Fix.** In 7aff0b9: such calls are made among the replicas that are present, an aborted one gives the rank's own value, and `Replica.run` drops an error that
follows an abort. What can't work is refused in the first iteration.

**Test.** The first three tests of `tests/test_replica_habits.py`.

**Cost.** None known.

**Attempts to break it.** An independent check killed a rank while bodies and `on_commit` made asynchronous and functional sums, a `reduce` to the lost rank, gathers of
tensors and of objects, and a clipping that raises unless all is finite. Under both `run` and `iterations` the survivors finished with equal weights (one run each).
