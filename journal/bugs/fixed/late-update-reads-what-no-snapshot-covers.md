# A late `update` can still read changed data that Python can't see, or cost the state

Status: fixed

**Fixed** by [waiting for a vote's outcome](../../design/a-vote-is-not-the-callers.md). No `update` is late, and no vote outlasts its block. The tests are in `tests/api/test_votes.py` and `tests/test_c.py`.

**How it showed.** This is what remains of [the late update](late-update-reads-a-changed-object.md). It takes a loop that catches a
`Timeout` from leaving a block, and either doesn't test `comm.committed` or has that wait run out too. Then, before its next `with`:

- It changes an input of `update` that is out of sight: a file that is open already or that native code reads, a library's global variable, native memory such as
  the place in an `itertools.cycle`, or a GPU's tensor through `.data`. That rank's update is wrong, with no error.
- It changes one that can be seen but not put back, such as a set, a file or a tensor's contents. The rank [withdraws its
  vote](freed-vote-loses-the-state.md) if it sees that in time, but the iteration may have committed. If all replicas do, they get `StateLost`.
- It can't [catch up](late-update-comes-after-the-loops-test.md), and tests a count in its own state, which lacks the late update, and so makes one iteration too many. [That is fixed](late-update-makes-a-loop-overrun.md) for
  a `while`. It remains for a `break` out of a `for`, for a test that calls a method or reads a property, for a loop with two blocks, for a loop without source, as at a prompt, and with `agree=`.
  It also remains wherever [a void pass might do harm](void-block-costs-a-right-loop-a-batch.md), as with a loop around or after the `while`.
- It is such a `while`, and its void pass takes a batch that a later loop needs. That takes a function that is called twice, with one source of batches that its lines don't show to be shared, as in `batches.pop(0)` or `loader.next_batch()`.
  The fix for the overrun brought this in: before it, the first loop trained on that batch instead. We keep that fix, for [the reasons below](#why-void-blocks-stay). A function that the loop calls may hide the `next` too. Derive each batch from `it.number`.
- It changes something that only looks like an input, and that costs the state as above. One case is a log that both the loop and `update` read and rewrite, which can't be told from a gradient in a file.
  The other is a generator or a used-up iterator that `update` can reach but doesn't use, whose place would not show a use. A list's iterator that has just given its last item no longer counts.
  For generators a fix was built and not kept: a profile function saw whether `update` resumed one. It missed a use on another thread, and that update was wrong in silence. To ask that no other thread
  exists was sound, but then a single idle thread brought the false alarm back. For the log none is possible: `file.write(f(file.read()))` makes the same calls whether the file holds a log or the weights.

An `update` that the test of `comm.committed` applies runs outside any `with` that was around its block, such as a lock or a CUDA stream. Only [PyTorch's modes](late-update-loses-pytorch-s-modes.md) are set again. Enter the rest inside `update`.
Two fixes for locks were built and run, and not kept. Each noted which locks in the callers' variables were held at the timeout, and each mended that lock but broke a right loop.
To leave the `update` to the next block, which holds the lock again, made one iteration too many. To take the locks around the `update` blocked one that takes a lock by itself, which another thread had held
at the timeout: a `threading.Lock` doesn't say who holds it. After the last iteration there is no next block, so the only other choice is to run `update` without the lock, as now.

Two lesser cases have no test. If both `update` and the loop change one variable, the loop's value wins. And if `update` writes to an element
that the loop has meanwhile set to the value that it already had, the update's value wins.

**Cause.** Leaving must raise within `timeout`, and `update` may run only once the iteration has committed. So the program's own code can
run in between. Python can't copy all that an arbitrary function may read.

**Fix.** None is possible while [the promises](../../../docs/reference/promises.md) stand. Take a job of one replica, whose agent is paused after it has read the last
vote. The rank can't know the outcome, so `update` must not have run (P53) when leaving raises, as it must (P6). The program then overwrites a file that
`update` reads, and the agent wakes and commits. Now the input exists nowhere. The rank can run `update` and be wrong (P55), or not run it and lose the
state to a pause (P59, P60). So each of these fixes gives a promise up:

| fix | what it breaks |
|---|---|
| wait for the outcome without a limit | P6 |
| run `update` at the timeout, and undo it by `load` | P53: it runs for attempts that never commit |
| never run `update` late | P59 and P60, for right programs too, whenever the whole job stalls |
| withdraw every vote at its timeout | P59, and it comes too late in the case above |
| do the iteration again, if no rank could apply it | P53: it commits twice. And it mends no update that is wrong unseen |

Two ways to narrow it are in: [more inputs are put back or noticed](late-update-reads-hidden-inputs.md), and [a `while` tests again](late-update-makes-a-loop-overrun.md).
Five more were built and run, and not kept. Each broke a loop that passes without it. We know of no other.

| what was built | what it mended | what it broke |
|---|---|---|
| A rank withdraws its vote as soon as its wait fails, and never runs `update` late | the tests of the file and of the count | One replica of two ranks got `StateLost` when an agent was paused after reading a vote, and `TooManyAborts` when one rank was always slower than the other's `timeout` |
| It withdraws at the timeout of its first try only, and still runs `update` late if the iteration commits | the same tests, and it spared both of those loops | Seven ranks that came 2.5 s apart, with a `timeout` of 2 s, got `TooManyAborts`. Not counting withdrawals would mend that, but not P59: a `for` of two blocks, whose first timed out for a slow peer, no longer made its two updates |
| It takes a peer's state instead of updating late, if one with its shard was on time. A file stood in for the message that would say so | it would mend any input, where there is such a peer | Of three replicas, the one that was on time was killed after its commit. The two that lived got `StateLost` (P60). `test_a_vote_stands_when_the_wait_for_its_outcome_runs_out` failed too (P59) |
| It forks at the timeout. After a commit the child runs `update` in the memory of that moment, and the parent loads what the child saves | it would mend native memory, but no file | What `update` wrote outside the state, such as a log in a list, was lost. And a gradient in a shared array was cleared for the child too, so the weight was 3 where 4 is right, in silence |
| Every block that applies a late update comes round again, and not only in a `while` | it would mend every loop that counts by its state | The same `for` of two blocks made one update. The library can't tell a `for` that needs each pass from one that will `break` |

Three gaps are left on purpose. To read a GPU's memory could wait for ever, behind a stuck kernel (P6). A library's global variables include its caches and counters,
which any handler changes, so noticing them would cost right loops their state. And with `agree=`, a replica's ranks must run the same bodies (P63), so one can't add a pass.

**Test.** Ten are expected to fail. For a wrong update: `test_a_late_update_never_reads_what_only_the_kernel_knows_to_have_changed` in `tests/test_late_update_inputs.py`.
For a lost state: `test_a_late_update_never_reads_a_file_that_the_loop_has_changed` and `test_the_only_replica_keeps_its_state_whatever_the_loop_clears` in
`tests/test_late_updates.py`. For the count: the last in `tests/test_late_update_passes.py`, and that of two blocks in `tests/test_late_update_catching_up.py`.
For the lock: `tests/test_late_update_modes.py`. For the batch: `share_batches_behind_a_function` in `tests/test_late_update_catching_up.py`. For the false alarms: the last three tests in `tests/test_late_update_inputs.py`.

**Cost.** None known.

**Attempts to break it.** An independent check ran 22 pairs of a loop and an `update` through the snapshot, and compared each with the update on time.
18 were wrong in silence. Six were [random generators](late-update-draws-other-numbers.md), which are now put back, and two were [swapped
buffers](late-update-swaps-in-a-cleared-buffer.md), which are now noticed if `save` returns them. Three were the lesser cases above, or a loop that changes
the state itself. The other seven were of [kinds that are now put back or noticed](late-update-reads-hidden-inputs.md). Reading
also showed that [`Replica` never undid a late abort](late-abort-is-not-undone.md), which is fixed.

## Why void blocks stay

A void block mends one silent error and brought in another, so we tried to narrow it, and to undo it. When the block decides, a program that will call its function again
looks just like one that won't. So each rule only chooses which of the two is wrong. These are the loops that failed, among the tests of late updates and three more.

| rule | loops that lose a batch | loops that overrun or fail, and pass today |
|---|---|---|
| as it is | 2 | 0 |
| void only if the loop calls nothing that could take a batch | 1, whose helper takes the batch and also holds the block | 5. One `print` in the loop was enough |
| no void blocks | 0 | 9 |

The overrun is the worse bug. It hits a script that keeps all [four rules](../../../docs/reference/api.md), and commits an iteration that nobody asked for. The lost batch takes a script that breaks the third,
"derive each batch from `it.number`", and any abort costs that script a batch too. To raise an error at the first block after a void one would end every right script that trains in two phases.

Most loops now [catch up before their test](late-update-comes-after-the-loops-test.md), and need no void block.
