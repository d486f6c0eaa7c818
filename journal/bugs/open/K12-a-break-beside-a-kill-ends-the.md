# A `break` beside a kill ends the job

Status: open

**Found by** an independent check of what the project admitted.

**How it shows.** All ranks `break` at a fixed iteration, in which one is killed. `max_missing` covers it, but the survivors fail. P8, P114.

**When.** All ranks `break` at a fixed `i`, and one is killed in that iteration, with no restarts. `max_missing` covers it, but both survivors get `ConfigError`.

**Fix to try.** As K5: let the refused ranks still save.

**Test.** `tests/reproducers/known/break_beside_a_kill_loses_the_job.py`, expected to fail.
