# Shards loaded different checkpoints, and trained on together

**Found by** an independent check of the checkpoints.

**How it showed.** A save fell between two ranks' reads of one folder.

**Cause.** Nothing compared what they had loaded.

**Fix.** Until the next commit each rank knows where its state came from: the script, the job's file, or a save, by its iteration and commit. Each attempt's first call compares that, and a difference raises `ConfigError` on all.

**Test.** `test_shards_of_different_checkpoints_never_train_together` in `tests/checkpoint/test_whole_states.py`, and the reproducer.

**Cost.** That call grows from 256 to 384 bytes.
