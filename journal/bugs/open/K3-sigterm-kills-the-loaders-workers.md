# An exception in every holder of a shard saves nothing, but for an `OSError` in all bodies of `run`

Partly fixed. At first: SIGTERM to all processes killed a loader's workers, and so their ranks.

**Found by** an independent check of the known bugs.

**How it showed.** With `num_workers=2`, a pre-empted job of 30 commits resumed at 0.

**Cause.** Only the rank put the signal off, and PyTorch raises in it as soon as a worker dies. A rank that an error ended saved nothing.

**Fix.** Under a launcher, a worker heeds SIGTERM only from its rank. And a rank that an error ends first saves, if its state is known to be whole: see [the design](../../design/keeping-the-last-copy.md).

**Test.** Its reproducer, and the tests of errors in `tests/launcher/test_last_copy.py`.

**Cost.** With a folder, a rank that raises takes one save longer to exit. We replace two private functions of PyTorch's workers.

**The save after an error was undone** (Z1 to Z3), and no sound one is known. A guard that refuses a NaN and a loader that loses its disk make the same calls and raise at the same place. The first must not save, and the second should. Its three tests are strict expected failures.

**Under `Replica`,** `Undo` gives the last commit's state back, but can't say that it is good: a guard in the body raises because of that very state (Z2).
So the ranks vote once all have left the body of `run`, and save only if each has an `OSError`, and no weight has another version or address (`_replica/outage.py`). They wait for each other's files before they raise.
That is the state with which they had entered the attempt, where the job's timer could have saved it too. The tests are `test_a_replica_saves_if_an_os_error_ends_all_bodies`, which fails without it, and the one after it.

It costs one save before the error, once for each iteration. A body that has swapped other weights in by `data.copy_()`, against the guide, and then gets that error on all ranks, has those saved.

We rejected saving after any error, and setting the file aside if the resumed job fails again at once. A guard whose history is in a plain variable would not fire again, and the job would train on from the bad state.

**What is left.** Any other error may be a guard's. A `for` loop never sees the exception. In `on_commit`, between loops, under an adapter and with the plain API, no undo puts back what the script has changed.
And if the ranks raise over 3 s apart, the first aborts the attempt, and the others save only if they then wait.
