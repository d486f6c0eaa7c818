# A host's only rank that dies between two jobs is not restarted

Status: open

**Found by** an independent check of the launcher's fixes.

**How it shows.** A program runs two jobs in turn, with a `job=` each. A rank is killed between them. Its launcher says that it starts it again, and then exits with 137. The other host waits in the second job's `init`.

**Cause,** from reading: the first job's `Finished` turns `Due` into `Idle` (crates/cli/src/run/ranks.rs), and no other local rank keeps the launcher alive.

**Why it stays.** No fix has been tried yet. A launcher with idle ranks could look for the next job for `NEXT_JOB_WITHIN`, as a spare does.

**Test.** `tests/reproducers/copies/rank_that_dies_between_two_jobs_is_not_restarted.py`, expected to fail.
