# A new job fails if its spare never comes

Status: fixed

**Found by** an independent check of the fixes to formations.

**How it shows.** A new job has --restart-job and an empty folder of checkpoints. Its spare never comes. It used to start after half of `timeout`, and now fails. With --control --give-up-after is spelt out.

**Cause,** from reading: planner.rs:212. launchers.md's table says so. The changelog names only jobs "with no `DRIFTSUM_CHECKPOINTS`".

**Fix.** The default of `--give-up-after` also holds if nobody knows of a run, and the folder has no run's generation. Every run notes that as it begins.

**Cost.** A run whose disk never took that empty file looks like none.

**Test.** `tests/reproducers/histories/new_job_never_gives_up_its_spare.py`.
