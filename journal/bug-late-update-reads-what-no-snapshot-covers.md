# A late `update` can still read changed data that Python can't see, or cost the state

Status: open

**How it showed.** This is what remains of [the late update](bug-late-update-reads-a-changed-object.md). It takes a loop that catches a
`Timeout` from leaving a block, and either doesn't test `comm.committed` or has that wait run out too. Then, before its next `with`:

- It changes an input of `update` that is out of sight: a file, a library's global variable such as `os.environ`, native memory such as an
  iterator's place, or a GPU's or sparse tensor through `.data`. That rank's update is wrong, with no error.
- It changes one that can be seen but not put back, such as a set or a tensor's contents. The rank [withdraws its
  vote](bug-freed-vote-loses-the-state.md), but the iteration may have committed. If all replicas do, they get `StateLost`. Each still holds
  the state of the iteration before.
- It tests a count in its own state, which lacks the late update, and so makes one iteration too many.

Two lesser cases have no test. If both `update` and the loop change one variable, the loop's value wins. And if `update` writes to an element
that the loop has meanwhile set to the value that it already had, the update's value wins.

**Cause.** Leaving must raise within `timeout`, and `update` may run only once the iteration has committed. So the program's own code can
run in between. Python can't copy all that an arbitrary function may read.

**Fix.** None is possible while [the promises](../docs/promises.md) stand. Take a job of one replica, whose agent is paused after it has read the last
vote. The rank can't know the outcome, so `update` must not have run (P53) when leaving raises, as it must (P6). The program then overwrites a file that
`update` reads, and the agent wakes and commits. Now the input exists nowhere. The rank can run `update` and be wrong (P55), or not run it and lose the
state to a pause (P59, P60). So each complete fix gives one of these up:

| fix | what it breaks |
|---|---|
| wait for the outcome without a limit | P6 |
| run `update` at the timeout, and undo it by `load` | P53: it runs for attempts that never commit |
| never run `update` late | P59 and P60, for right programs too, whenever the whole job stalls |
| withdraw every vote at its timeout | P59, and it comes too late in the case above |

A rank could also prefer the state of a peer that was on time. That would narrow the bug, but not close it, as there is no such peer when the job has
stalled. It needs a change to the protocol, and has not been tried.

**Test.** Three in `tests/test_late_updates.py` are expected to fail: `test_a_late_update_never_reads_a_file_that_the_loop_has_changed`,
`test_the_only_replica_keeps_its_state_whatever_the_loop_clears` and `test_a_loop_that_counts_by_its_state_makes_no_iteration_past_its_end`.

**Cost.** None known.

**Attempts to break it.** An independent check ran 22 pairs of a loop and an `update` through the snapshot, and compared each with the update on time.
18 were wrong in silence. Six were [random generators](bug-late-update-draws-other-numbers.md), which are now put back, and two were [swapped
buffers](bug-late-update-swaps-in-a-cleared-buffer.md), which are now noticed if `save` returns them. Three were the lesser cases above, or a loop that changes
the state itself. The other seven remain: `os.environ`, a `StringIO`, a `ContextVar`, two iterators, a sparse tensor's values, and `requires_grad`. Reading
also showed that [`Replica` never undid a late abort](bug-late-abort-is-not-undone.md), which is fixed.
