# An exception in every holder of a shard saves nothing

Partly fixed. At first: SIGTERM to all processes killed a loader's workers, and so their ranks.

**Found by** an independent check of the known bugs.

**How it showed.** With `num_workers=2`, a pre-empted job of 30 commits resumed at 0.

**Cause.** Only the rank put the signal off, and PyTorch raises in it as soon as a worker dies. A rank that an error ended saved nothing.

**Fix.** Under a launcher, a worker heeds SIGTERM only from its rank. And a rank that an error ends first saves, if its state is known to be whole: see [the design](../../design/keeping-the-last-copy.md).

**Test.** Its reproducer, and the tests of errors in `tests/launcher/test_last_copy.py`.

**Cost.** With a folder, a rank that raises takes one save longer to exit. We replace two private functions of PyTorch's workers.

**The save after an error was undone** (Z1 to Z3), and no sound one is known. A guard that refuses a NaN and a loader that loses its disk make the same calls and raise at the same place. The first must not save, and the second should. Its three tests are strict expected failures.

**Under `Replica`,** `Undo` gives the last commit's state back, but can't say that it is good: a guard in the body raises because of that very state (Z2).

**A save after an `OSError` was built, and undone.** The ranks voted once all had left the body of `run`, and saved only if each had an `OSError`, and no weight had another version or address. A resume was then exact, with and without shards.
But a write through `.data` changes neither. A body that had swapped averaged weights in, as EMA packages do, [had those saved](../fixed/RC3-an-os-error-saves-swapped-weights.md). That is a wrong answer, where this bug costs only the time since the last checkpoint.
To compare values would tell, but needs a digest or a copy of all weights before every body. And it would serve only `run`, since a `for` loop never sees the exception. `test_a_replica_saves_if_an_os_error_ends_all_bodies` is a strict expected failure.

We rejected saving after any error, and setting the file aside if the resumed job fails again at once. A guard whose history is in a plain variable would not fire again, and the job would train on from the bad state.
