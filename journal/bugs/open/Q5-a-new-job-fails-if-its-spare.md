# A new job fails if its spare never comes

Status: open

**Found by** an independent check of the fixes to formations.

**How it shows.** A new job has --restart-job and an empty folder of checkpoints. Its spare never comes. It used to start after half of `timeout`, and now fails. With --control --give-up-after is spelt out.

**Cause,** from reading: planner.rs:212. launchers.md's table says so. The changelog names only jobs "with no `DRIFTSUM_CHECKPOINTS`".

**A fix that failed.** An empty folder was taken as proof that no run had begun. A deleted folder looks the same, and [a last copy was given up](../fixed/LA6-a-deleted-folder-gives-a-last-copy-up.md), so that is undone. Excusing only absent spares is not safe either: a spare may have taken a place, and hold the last copy.

**Why no fix is possible.** In LA6's execution the hosts that are there have new launchers and empty disks, the folder is empty, and the absent host is paused with the only state. They see exactly what this new job sees. So a default that starts this job loses that one's state. Only a word from outside tells them apart: `--new`, which `--via` and Slurm give by themselves, `--give-up-after` or `driftsum evict`.

**Test.** `tests/reproducers/histories/new_job_never_gives_up_its_spare.py`, expected to fail.
