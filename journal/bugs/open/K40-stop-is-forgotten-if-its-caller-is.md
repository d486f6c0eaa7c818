# `stop()` is forgotten if its caller is killed

Status: open

**Found by** an independent check of what the project admitted.

**How it shows.** Rank 0 calls `stop()` in `on_commit`, and is then killed. With `max_missing` at 0, the job trains on past that point. P107, P114.

**When.** Rank 0 calls `stop()` in `on_commit`, and is killed. With `max_missing=0` the job trains 40 iterations, not 10, and exits 0.

**Fix to try.** `stop()` returns only once the job knows of it.

**Test.** `tests/reproducers/known/stop_is_forgotten_with_its_caller.py`, expected to fail.
