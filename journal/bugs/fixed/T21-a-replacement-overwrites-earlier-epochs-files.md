# A replacement overwrites earlier epochs' files

**Found by** an independent check of `Replica`.

**How it showed.** Rank 0 saves after each loop. Its replacement wrote the job's present weights into all those files. So did a script that had called `load_checkpoint`.

**Cause.** A replayed loop returned with whatever state the heal had brought.

**Fix.** It returns with its final state (`_replica/finals.py`). If that is not kept, the usual ways to save replace no file. See [the design](../../design/replays-and-hooks.md).

**Cost.** A copy of the state at each loop's end, where ranks may be replaced. **What is left:** beyond the bound, a file that the script opens itself, or that doesn't exist, still gets another state.

**Test.** `tests/replica/test_replays.py`, where the remainder is expected to fail.
