# A launch that was typed twice made two jobs in one folder

**Found by** an independent check of the launcher.

**How it showed.** Two jobs of one name trained, and the first one's checkpoints were deleted as they were written.

**Cause.** `--via` draws a new token, so they were two jobs. The folder's lock went by the name alone.

**Fix.** Leases go by name and token, so the second launch is refused. See [the design](../../design/knowing-the-folder.md).

**Test.** The reproducer, and `test_another_launch_is_refused_though_no_lock_works` in tests/checkpoint/test_automatic_folders.py.

**Cost.** A requeued job is refused while ranks of its last launch still live.
