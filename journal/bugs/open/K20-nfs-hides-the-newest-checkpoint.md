# A job doesn't go back just after a rank has finished early

Partly fixed. At first: NFS could hide the newest checkpoint from a job that goes back.

**Found by** the project's own review.

**How it showed.** By reading only: a client remembers a folder's names for up to a minute.

**Cause.** A formation took each host's listing as it was.

**Fix.** The ranks that keep leases first create and delete a file in the folder, and in each newer subfolder that looks unfinished, as `save_checkpoint` does. A formation counts all files that any rank has seen, so those few suffice.

**Test.** None shows it, since there is no NFS to test on.

**Cost.** A few more operations for each listing, on up to 15 ranks.

**TorchTitan's asynchronous save** was left out if its writer died or failed in the background, until the next one was due. Each step's first call now carries the last such save that began, the last that is whole, and whether anybody still writes.
If it is lost, that step is saved in its place. That is tried once, or a full disk would slow every step. The test of it is in `tests/frameworks/titan_replicas.py`.

**What is left.** If a rank exits with 0 while others train on, and the state is lost within two commits, the job ends: `copies/loss_just_after_an_early_finish_ends_the_job.py`, expected to fail. For ranks that are between iterations [no fix is possible](../fixed/early-finish-with-no-commit-after-it.md).
For those that have entered again there is one, which has not been built. An agent's offer would say which iteration its ranks have entered in a view without the ranks that left, and the planner's two tests of `departed_at` would give way to that.
