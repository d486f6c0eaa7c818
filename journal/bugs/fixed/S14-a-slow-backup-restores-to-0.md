# A slow backup of a live folder restored to iteration 0

**Found by** an independent check of backup and restore.

**How it showed.** `tar` got one shard of one checkpoint. The restored job said that it starts afresh.

**Cause.** The only sign of an earlier checkpoint was inside that checkpoint's subfolder.

**Fix.** The first whole checkpoint leaves `has-saved` at the folder's top. A folder with that and nothing whole is refused. The name has no dot, so that `rm -r folder/*` still starts afresh.

**Test.** The reproducer, and `test_a_backup_without_any_checkpoint_is_no_new_folder` in tests/checkpoint/test_automatic_folders.py.

**Cost.** Deleting only `iteration-*` no longer starts afresh.
