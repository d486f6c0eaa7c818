# A kill in `on_commit` leaves its file unwritten

**Found by** an independent check of `Replica`.

**How it showed.** Rank 0 saves in `on_commit`, and is killed there. The job ended with 0, and without that file.

**Cause.** What followed a commit ran at most once.

**Fix.** The iteration is made again with the replacement (`_replica/going_back.py`). See [the design](../../design/replays-and-hooks.md).

**Cost.** A copy in each iteration, 0.2 s for 1 GB. **What is left:** another rank's own file, and jobs with shards or `max_missing`.

**Test.** `tests/replica/test_going_back.py`, where the remainder is expected to fail.
