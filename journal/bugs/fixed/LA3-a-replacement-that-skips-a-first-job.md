# A replacement that skips a program's first job is refused

Status: fixed

**Found by** an independent check of the launcher's fixes.

**How it shows.** A program checks its network in a plain job, which a restarted rank skips, and then trains. Every replacement gets `ConfigError`, while the survivors wait with the only state.

**Cause,** from reading: B6's fix counted every closed job of the same name, even one that its settings tell apart.

**Fix.** Only a closed job with the same name and settings counts. A job refuses a rank with other settings anyway.

**What is left.** Two jobs with one name and the same settings, apart from those of checkpoints, still need a `job=` each. See [B6](B6-a-replacement-joins-a-programs-second-job.md).

**Test.** `tests/reproducers/copies/replacement_that_skips_the_first_job_is_refused.py`.
