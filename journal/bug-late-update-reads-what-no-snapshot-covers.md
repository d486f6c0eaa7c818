# A late `update` still reads changed data, if that is in a tensor or in a library's object

Status: open

**How it showed.** This is what remains of [the late update](bug-late-update-reads-a-cleared-gradient.md). It takes all of these: leaving a
block times out and the loop catches that; the loop doesn't test `comm.committed`, or that wait runs out too; and before its next `with` it
clears something that the snapshot lacks, such as a `deque`, a tensor, or `optimizer.zero_grad()`. That rank's update is then wrong, with no
error.

Three lesser cases have no test. A loop that counts by its own state can still make one iteration too many. If both `update` and the loop
change one variable, the loop's value wins. And if `update` writes to an element that the loop has meanwhile set to the value that it
already had, the update's value wins.

**Cause.** Leaving must raise within `timeout`, and `update` may run only once the iteration has committed. So the program's own code can
run in between. Python can't copy all that an arbitrary function may read.

**Fix.** None is complete. Never to run `update` late, and to load a peer's state instead, loses the state whenever all replicas time out,
as they do when the job stalls. To raise from `comm.committed` ends loops that are right. A rank could prefer the state of a peer that was
on time, if there is one. That needs a change to the protocol, and has not been tried.

**Test.** `test_a_late_update_reads_what_the_block_left_in_any_object` in `tests/test_late_updates.py` is expected to fail.

**Cost.** None known.
