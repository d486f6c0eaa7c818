# Going back to a checkpoint under a later `Replica` keeps a buffer's later value

Status: fixed

**Fixed** by [the contract](../../design/a-contract-in-place-of-guesses.md). A checkpoint has all unsaved buffers. The test is in `tests/replica/test_between_loops.py`.

**How it showed.** A buffer with `persistent=False` was still as built at a save, and training changed it afterwards. An independent check then made a second `Replica` of the model, and loaded the checkpoint with that.
The buffer kept its later value, with no error. A load with the first `Replica` is right, and so is one in a new job.

**Cause.** The checkpoint leaves such a buffer out, so [a load takes it from the copies](a-rollback-keeps-a-later-buffer.md) that a `Replica` makes when its own training begins. The second one's copies have the later value.

**What was tried.** The second `Replica` was given the first one's copies. That mended this case, and broke two that work now, in which the script prepares the model for its second phase before it loads.
After `model.bfloat16()` the buffer came back in float32, and a table that the script had lengthened came back short. A fix must tell what training has changed from what the script has, also in a replacement. That was not built.

**Test.** `test_a_later_replica_goes_back_to_an_unsaved_buffers_built_value` in `tests/test_replica_between_loops.py` is expected to fail.

**Until then.** Load with the earlier `Replica`, before making the next. Or make the buffer persistent.
