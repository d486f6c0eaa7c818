# NFS could hide the newest checkpoint from a job that goes back

**Found by** the project's own review.

**How it showed.** By reading only: a client remembers a folder's names for up to a minute.

**Cause.** A formation took each host's listing as it was.

**Fix.** The ranks that keep leases first create and delete a file in the folder, and in each newer subfolder that looks unfinished, as `save_checkpoint` does. A formation counts all files that any rank has seen, so those few suffice.

**Test.** None shows it, since there is no NFS to test on.

**Cost.** A few more operations for each listing, on up to 15 ranks.

**TorchTitan's asynchronous save** was left out if its writer died or failed in the background, until the next one was due. Each step's first call now carries the last such save that began, the last that is whole, and whether anybody still writes.
If it is lost, that step is saved in its place. That is tried once, or a full disk would slow every step. The test of it is in `tests/frameworks/titan_replicas.py`.
