# NFS could hide the newest checkpoint from a job that goes back

**Found by** the project's own review.

**How it showed.** By reading only: a client remembers a folder's names for up to a minute.

**Cause.** A formation took each host's listing as it was.

**Fix.** The ranks that keep leases first create and delete a file in the folder, and in each newer subfolder that looks unfinished, as `save_checkpoint` does. A formation counts all files that any rank has seen, so those few suffice.

**Test.** None shows it, since there is no NFS to test on.

**Cost.** A few more operations for each listing, on up to 15 ranks.
