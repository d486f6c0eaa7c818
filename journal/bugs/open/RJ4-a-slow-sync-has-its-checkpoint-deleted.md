# A slow sync has its checkpoint deleted

Status: open

**Found by** an independent check of whole jobs.

**How it shows.** A sound sync takes 26 s. Its writers count as hung, further saves begin, and the other shard's writers delete the unfinished checkpoint.

**Test.** `tests/reproducers/checkpoints/slow_sync_has_its_checkpoint_deleted.py`, expected to fail.
