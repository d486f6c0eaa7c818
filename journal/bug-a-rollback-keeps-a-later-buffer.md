# Going back to a checkpoint keeps a buffer's later value

Status: open

**How it showed.** A buffer with `persistent=False` was still as it had been built when a checkpoint was saved, and training changed it afterwards. `load_checkpoint` between two loops then left the later value, with no error.
A new job that resumes is right, since it builds the buffer again.

**Cause.** A checkpoint holds only those of such buffers that have changed.

**Fix.** None yet, and two were weighed but not built. To save them all would tie a checkpoint to its `replica_size` whenever they differ between shards. To keep the built values in memory fails in a replacement, which may never have had them.

**Test.** `test_going_back_restores_an_unsaved_buffer_that_first_changed_later` in `tests/test_checkpoints.py` is expected to fail.

**Cost.** None known.
