# An unfit host with the last copy stalled the job beside a free spare

**Found by** an independent check of the core and its memory limits.

**How it showed.** It kept its place, though its shard was in a whole checkpoint.

**Cause.** It waited for a live copy elsewhere.

**Fix.** As for [B9](B9-two-launchers-give-up-together.md). Without a folder it still has to wait.

**Test.** Its reproducer.

**Cost.** None.
