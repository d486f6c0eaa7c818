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

**One was tried, and not kept.** In `Iteration._commit`, a rank withdrew its vote as soon as its wait failed, and never ran `update` late. If the iteration
committed all the same, it took the state of a peer that was on time. The tests of the file and of the count then passed, and the other 37 in
`tests/test_late_updates.py` still did. But it broke two right loops, of one replica of two ranks, which pass without it:

- One agent was paused for two timeouts, after it had read its rank's vote. The withdrawal came too late, and the job got `StateLost`, in three runs of three.
- One rank always took longer than the other's `timeout`. The job got `TooManyAborts`.

So it trades a wrong answer in a rare kind of loop for a lost state in any loop that catches `Timeout`.

Two ways to narrow the bug have not been tried, and neither closes it. A rank could withdraw at the timeout of its first try, and still run `update` late if the
iteration commits. That should spare both loops, but P59 would no longer say that the vote stands, and most tests of late updates would need another way to cause one.
Or it could run `update` late only if no peer was on time, which needs a change to the protocol.

**Test.** Three in `tests/test_late_updates.py` are expected to fail: `test_a_late_update_never_reads_a_file_that_the_loop_has_changed`,
`test_the_only_replica_keeps_its_state_whatever_the_loop_clears` and `test_a_loop_that_counts_by_its_state_makes_no_iteration_past_its_end`.

**Cost.** None known.

**Attempts to break it.** An independent check ran 22 pairs of a loop and an `update` through the snapshot, and compared each with the update on time.
18 were wrong in silence. Six were [random generators](bug-late-update-draws-other-numbers.md), which are now put back, and two were [swapped
buffers](bug-late-update-swaps-in-a-cleared-buffer.md), which are now noticed if `save` returns them. Three were the lesser cases above, or a loop that changes
the state itself. The other seven remain: `os.environ`, a `StringIO`, a `ContextVar`, two iterators, a sparse tensor's values, and `requires_grad`. Reading
also showed that [`Replica` never undid a late abort](bug-late-abort-is-not-undone.md), which is fixed.
