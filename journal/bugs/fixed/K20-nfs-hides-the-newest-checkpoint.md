# A job did not go back just after a rank has finished early

At first: NFS could hide the newest checkpoint from a job that goes back.

**Found by** the project's own review.

**How it showed.** By reading only: a client remembers a folder's names for up to a minute.

**Cause.** A formation took each host's listing as it was.

**Fix.** The ranks that keep leases first create and delete a file in the folder, and in each newer subfolder that looks unfinished, as `save_checkpoint` does. A formation counts all files that any rank has seen, so those few suffice.

**Test.** None shows it, since there is no NFS to test on.

**Cost.** A few more operations for each listing, on up to 15 ranks.

**TorchTitan's asynchronous save** was left out if its writer died or failed in the background, until the next one was due. Each step's first call now carries the last such save that began, the last that is whole, and whether anybody still writes.
If it is lost, that step is saved in its place. That is tried once, or a full disk would slow every step. The test of it is in `tests/frameworks/titan_replicas.py`.

**The early finish.** A rank exited with 0 while another trained on, and that one was killed within two commits. The job was taken to have finished.

**Its fix.** An agent whose rank dies in an attempt, after making the last commit, says so as it asks to drop that rank. Views carry this until the next commit. Meanwhile ranks that have left show no end, unless the dead one exited with 0 too.
We had planned to change only the planner. But the view and the launcher's verdict each declared the end before any plan was made, so all three now read that one fact.

**Cost.** A field in views and in their changes, and a new version of the wire.

**Tests.** `copies/loss_just_after_an_early_finish_ends_the_job.py`. And `copies/loss_in_the_last_iteration_trains_again.py` shows that a job which has finished still never trains again.

**The limit.** For ranks that die between two attempts [no fix is possible](early-finish-with-no-commit-after-it.md). The same holds if a rank's agent dies with it, since no other host need have heard that it had entered. And a rank that aborts its attempt before it dies looks like one that leaves its last loop so, and fails in its final save.
