# A host's only rank that dies between two jobs was not restarted

Status: fixed

**Found by** an independent check of the launcher's fixes.

**How it shows.** A program runs two jobs in turn, with a `job=` each. A rank is killed between them. Its launcher says that it starts it again, and then exits with 137. The other host waits in the second job's `init`.

**Cause,** from reading: the first job's `Finished` turns `Due` into `Idle` (crates/cli/src/run/ranks.rs), and no other local rank keeps the launcher alive.

**Fix.** If a job that the program has named itself finishes, each failed rank is started once more. A process that comes to the finished job is refused, as before. The launcher can't look for the next job as a spare does, since it doesn't know that job's name.

**Cost.** In such a program, a rank that fails after its last job runs once more, for up to a minute, before its launcher exits with the error.

**Test.** `tests/reproducers/copies/rank_that_dies_between_two_jobs_is_not_restarted.py`.
