# An exception beside a kill passes for `break`

**Found by** an independent check of what the project admitted.

**How it showed.** A passing fault of the data's disk kills one rank, and makes the other raise. The replacement takes that for a `break`. P114.

**When.** In a `for` loop one rank is killed and the only survivor raises, as when the data's disk fails for a moment. The replacement takes that for `break`, and saves the final model at 10 of 40. The launcher exits 1, and `--restart-job` doesn't start again.

**Cause.** A generator can't tell `break` from an exception, and the replacement took the survivors' word at once.

**Fix.** It stays in the loop until a rank that was sure has come to its next call, its next loop or a clean exit (`_replica/leaving.py`). If they all fail instead, it trains on with the state that they gave it.

**Cost.** That wait, up to `timeout`, and only after a kill in the iteration of a `break`. A job with `max_missing` doesn't wait, since a slow survivor would be dropped. There the survivors decide at once, and a replacement takes part only if it is back within that iteration.

**Tests.** Its reproducer, and `test_the_job_trains_on_if_that_exception_has_passed` in `tests/replica/test_breaks_and_kills.py`.
