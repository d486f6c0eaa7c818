# The folder's lock failed open, and a job resumed a colleague's state

**Found by** an independent check as ordinary users.

**How it showed.** A second user's job trained in a live job's folder, and its checkpoints outranked the first one's. So did one user's second job, on a mount without locks or after the script had copied its folder.

**Cause.** A lock file that could not be opened for writing, or locked, counted as free. Closing any descriptor of it dropped the lock.

**Fix.** A live launch renews leases in the folder, which need no locks. The lock is opened for reading. A writer that finds another launch's lease, or a later run's checkpoint, reports a failed save. See [the design](../../design/knowing-the-folder.md).

**Test.** Both reproducers, and the tests of other launches in tests/checkpoint/test_automatic_folders.py.

**Cost.** Up to 15 ranks touch a file twice a second. After a crash, a launch on other machines waits 5 s.
