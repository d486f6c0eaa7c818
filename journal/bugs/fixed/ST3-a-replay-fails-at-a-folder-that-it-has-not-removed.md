# A replay failed at a folder that it had not removed

**Found by** an independent check of the fixes to `Replica`.

**How it showed.** After each epoch a script replaced a copy of its checkpoint by `rmtree` and `copytree`. Every replacement got `FileExistsError`.

**Cause.** [GS10](GS10-a-replay-deletes-the-newest-checkpoint.md)'s fix left the removal out, but not the lines that count on it.

**Fix.** A replay remembers what it has not removed. To make a folder or a link there, or to copy or move a folder there, then does nothing (`_replica/old_files.py`).

**Cost.** A copy that a kill has left out waits for the next epoch.

**Test.** Its reproducer, and `test_a_replay_gets_past_what_counts_on_a_removal` in `tests/replica/test_replays.py`.
