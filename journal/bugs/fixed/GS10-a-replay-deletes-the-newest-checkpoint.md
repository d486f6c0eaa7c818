# A replay deletes every checkpoint

**Found by** an independent check of ordinary scripts.

**How it showed.** After each epoch a script saves a checkpoint, and rank 0 removes all others. One kill of rank 0 left none.

**Cause.** In a replay the save writes nothing, but the removal ran.

**Fix.** In a replay, `shutil.rmtree` leaves a folder of `save_checkpoint`. `os.remove` leaves a file of `torch.save` or safetensors wherever a save would (`_replica/old_files.py`).

**Cost.** An old checkpoint may stay until the next clean-up. A removal by another program, or by a name that was imported with `from`, is not held back: see T21.

**Test.** Its reproducer, and `test_a_replay_removes_no_later_file` in `tests/replica/test_replays.py`.
