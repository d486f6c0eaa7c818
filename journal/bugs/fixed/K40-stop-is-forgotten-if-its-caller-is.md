# `stop()` is forgotten if its caller is killed

**Found by** an independent check of what the project admitted.

**How it showed.** Rank 0 calls `stop()` in `on_commit`, and is then killed. With `max_missing` at 0, the job trains on past that point. P107, P114.

**When.** Rank 0 calls `stop()` in `on_commit`, and is killed. With `max_missing=0` the job trains 40 iterations, not 10, and exits 0.

**Cause.** As for T22.

**Fix.** As for T22. See [the design](../../design/replays-and-hooks.md).

**Cost.** As for T22. **What is left:** a `stop()` that only another rank than 0 has called, and jobs with shards or `max_missing`.

**Test.** Its reproducer.
