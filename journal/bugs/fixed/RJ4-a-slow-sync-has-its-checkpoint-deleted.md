# A slow sync has its checkpoint deleted

**Found by** an independent check of whole jobs.

**How it showed.** A sound sync takes 26 s. Its writers count as hung, further saves begin, and the other shard's writers delete the unfinished checkpoint.

**Cause.** The fix of OP5 lets saves begin beside a write that stands still, and only the two newest unfinished checkpoints were kept.

**Fix.** An unfinished checkpoint of the present run, with a file or a draft for each shard, stays until a newer one is whole or the disk is full. A longer limit for a first write would only have moved the bug, since nothing tells a slow sync from one that hangs.

**Cost.** Room for one more checkpoint for each write that stands still. Such a disk still gets a few needless writes.

**Test.** `tests/reproducers/checkpoints/slow_sync_has_its_checkpoint_deleted.py`.
