# Going back to a checkpoint from before the first loop kept a later value of an unsaved buffer

Status: fixed

**How it showed.** A script saved, set a buffer with `persistent=False` from 1 to 3, trained, and loaded. The buffer stayed 3, with no error.

**Cause.** The checkpoint leaves the buffer out, since it is as built. [The copies](a-rollback-keeps-a-later-buffer.md) that fill the gap were taken only when training began.

**Fix.** A save takes them too, if there are none yet. Those are each replica's own, and a replica that didn't call the save has none. So in iteration 0 the first replica sends its copies to the others, after its weights.

**Test.** `test_going_back_to_before_the_first_loop_restores_an_unsaved_buffer` and `test_going_back_to_the_start_gives_all_replicas_the_first_one_s_buffer` in `tests/test_replica_between_loops.py`.

**Cost.** Iteration 0 has one more small broadcast, and after an early save or load a second one, of the unsaved buffers. Checkpoints are as they were.

**Attempts to break it.** An independent check killed the first replica before each of iteration 0's broadcasts, and in its body. That lost the copies, and showed an older bug. [Both are fixed](the-first-replica-s-buffers-die-with-it.md).
