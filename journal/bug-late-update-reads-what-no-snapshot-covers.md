# A late `update` can still read changed data that Python can't see, or cost the state

Status: open

**How it showed.** This is what remains of [the late update](bug-late-update-reads-a-changed-object.md). It takes a loop that catches a
`Timeout` from leaving a block, and either doesn't test `comm.committed` or has that wait run out too. Then, before its next `with`:

- It changes an input of `update` that is out of sight: a file, a library's global variable, native memory such as a generator's state, or a
  GPU's tensor through `.data`. That rank's update is wrong, with no error.
- It changes one that can be seen but not put back, such as a set or a tensor's contents. If all replicas do, they get `StateLost`. Each
  still holds the state of the iteration before.
- It tests a count in its own state, which lacks the late update, and so makes one iteration too many.

Two lesser cases have no test. If both `update` and the loop change one variable, the loop's value wins. And if `update` writes to an element
that the loop has meanwhile set to the value that it already had, the update's value wins.

**Cause.** Leaving must raise within `timeout`, and `update` may run only once the iteration has committed. So the program's own code can
run in between. Python can't copy all that an arbitrary function may read.

**Fix.** Each complete one that we know breaks another promise. Never to run `update` late loses the state whenever all replicas time out, as
they do when the job stalls. To run it at the timeout, and undo it by `load`, calls it for attempts that never commit. To raise once more
from the block that ran it ends right programs that try only once more. A rank could prefer the state of a peer that was on time, but there
may be none. That needs a change to the protocol, and has not been tried.

**Test.** Three in `tests/test_late_updates.py` are expected to fail: `test_a_late_update_never_reads_a_file_that_the_loop_has_changed`,
`test_the_only_replica_keeps_its_state_whatever_the_loop_clears` and `test_a_loop_that_counts_by_its_state_makes_no_iteration_past_its_end`.

**Cost.** None known.
