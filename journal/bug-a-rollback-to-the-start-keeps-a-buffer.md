# Going back to a checkpoint from before the first loop keeps a later value of an unsaved buffer

Status: open

**How it showed.** A script saved, set a buffer with `persistent=False` from 1 to 3, trained, and loaded. The buffer stayed 3, with no error.

**Cause.** The checkpoint leaves the buffer out, since it is as built. [The copies](bug-a-rollback-keeps-a-later-buffer.md) that fill the gap are taken only when training begins.

**Fix.** None was built. Copies that are taken at the save would be each replica's own, and not the first one's. Saving all such buffers would tie the checkpoint to its `replica_size`.

**Test.** `test_going_back_to_before_the_first_loop_restores_an_unsaved_buffer`, an expected failure in `tests/test_replica_between_loops.py`.

**Cost.** None.
