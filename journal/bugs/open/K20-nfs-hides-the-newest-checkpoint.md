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

**Tried, and undone.** For a rank that dies in an attempt, the planner alone is not enough: the view and the launcher's verdict each declare the end before any plan is made. So views carried that death until the next commit, and meanwhile no departure counted as the end.
That passed the reproducer, and 16 jobs that lost a rank in their last iteration still finished. But the simulator's seed 35000001380 hung. There a rank was killed, and all others later closed with no further commit. The job began again while their launchers exited, and the spare waited for them for ever.

**Left to try.** Count such a death only if a rank had left before it.
