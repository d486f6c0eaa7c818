# A `break` beside a kill ends the job

**Found by** an independent check of what the project admitted.

**How it showed.** All ranks `break` at a fixed iteration, in which one is killed. `max_missing` covers it, but the survivors fail. P8, P114.

**When.** All ranks `break` at a fixed `i`, and one is killed in that iteration, with no restarts. `max_missing` covers it, but both survivors get `ConfigError`.

**Cause.** A stand-in may have led to that `break`, so the survivors were refused every call, and the state was lost with them.

**Fix.** If all have left and nothing restarts them, the script goes on. It may wait, evaluate and save, but not train. The job's own checkpoints keep the loop open.

**Cost, and what is left.** The ranks still fail at their end, with the remedy. Python can't go back into the loop, so nothing can show that the `break` was due.

**Tests.** Its reproducer, and `test_without_restarts_a_break_in_doubt_may_save_but_not_train_on` in `tests/replica/test_breaks_and_kills.py`.
