# With `max_missing`, `stop()` is forgotten if its only caller is killed

Status: open

**Found by** an independent check of what the project admitted.

**How it showed.** Rank 0 calls `stop()` in `on_commit`, and is then killed. With `max_missing` at 0, the job trains on past that point. P107, P114.

**When.** Rank 0 calls `stop()` in `on_commit`, and is killed. With `max_missing=0` the job trains 40 iterations, not 10, and exits 0.

**Cause.** As for T22.

**Fix so far.** As for T22. See [the design](../../design/replays-and-hooks.md).

**Cost.** As for T22. **What is left:** the same cases as for T22. To tell the others at once would not end it, since the kill may come one line before the call.

**Tests.** Its reproducer, and `tests/replica/test_going_back.py`, where the remainder is expected to fail.
