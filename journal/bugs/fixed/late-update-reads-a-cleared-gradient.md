# After a timeout on leaving a block, `update` read a gradient that the loop had cleared, or ran once too often

Status: fixed

**How it showed.** A loop caught the `Timeout`, cleared its gradient, and entered again. The replicas ended at 4.0 and 5.0, with no error.
If that was the last iteration, `while comm.committed < 5` applied six updates.

**Cause.** The vote stands, and the next block ran its `update`: after the loop's test and its first lines.

**Fix.** There are two parts. Reading `comm.committed` waits for the open vote, so the loop's test applies the update before anything else
runs. That doesn't help a loop that counts otherwise, or whose second wait fails too. So the first failure also takes a snapshot of the
arrays, variables, attributes, dicts and lists that `update`'s code names (`python/driftsum/_snapshot.py`). Whatever has changed is put back
while the late update runs.

What the snapshot can't see [is still open](late-update-reads-what-no-snapshot-covers.md).

**Test.** `tests/test_late_updates.py`.

**Cost.** Only after such a timeout: a copy of the arrays that `update` names, the weights among them. If there is no room for it, the rank
counts as crashed. The loop's test of `comm.committed` may then wait for `timeout`, and run `update`.

**Attempts to break it.** An independent check broke it twice, and both are fixed: [objects that the snapshot
lacks](late-update-reads-a-changed-object.md), and [a checkpoint that reads the count last](count-is-ahead-of-a-copied-state.md).
