# After a handled SIGTERM, each iteration took `patience`

**Found by** an independent check of the known bugs.

**How it showed.** 10.2 s for an iteration of 0.1 s.

**Cause.** The finding suspected the test for ranks that outlive the signal. In fact a holder waited for a lower one's host to go, though that was its own host.

**Fix.** That wait is gone: see [S5](S5-all-replicas-write-at-a-pre-emption.md).

**Test.** Its reproducer.

**Cost.** None.
