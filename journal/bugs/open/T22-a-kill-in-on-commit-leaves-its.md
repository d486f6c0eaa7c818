# With `max_missing`, a kill in `on_commit` leaves its file unwritten

Status: open

**Found by** an independent check of `Replica`.

**How it showed.** Rank 0 saves in `on_commit`, and is killed there. The job ended with 0, and without that file.

**Cause.** What followed a commit ran at most once.

**Fix so far.** With `max_missing=0`, sharded or not, the iteration is made again with the replacement (`_replica/going_back.py`). See [the design](../../design/replays-and-hooks.md).

**Cost.** A copy in each iteration, 0.2 s for 1 GB.

**What is left.**

- With `max_missing`. The job is meant to train on without that rank, so the state that it would have saved is gone when it is back. No fix is possible but to wait for it, which is `max_missing=0`. `save_checkpoint` passes to the next replica.
- With shards or on a rank other than 0, if the hook makes calls across replicas that the job doesn't record, such as `reduce`. All ranks would have to run it again, which spreads RU1.
- A second kill in the same step's hook (GS6).
- Jobs that pass `comm=`, and TorchTitan.

**Test.** `tests/replica/test_going_back.py`, where the remainder is expected to fail.
