# An unsaved buffer that was removed with `del` came back in a load or a heal

Status: fixed

**How it showed.** A script deleted a buffer with `persistent=False`. After a load, and in a replacement, the module had it again, with no error.

**Cause.** Checkpoints and heals held only the buffers that a module has.

**Fix.** They also name the unsaved buffers that it had when the first `Replica` of it was made, and now lacks. Its changed plain attributes go with that, since one may say whether the buffer exists. A module with a cache is left alone, as before.

**Test.** `test_a_checkpoint_knows_whether_an_unsaved_buffer_was_deleted` and `test_a_heal_deletes_an_unsaved_buffer_and_brings_what_describes_it` in `tests/test_replica_first_buffers.py`.

**Cost.** A heal's state and a checkpoint's tree have one more entry each. Earlier checkpoints still load.

**Attempts to break it.** Read only, by a second reader, who found nothing.
A later check deleted two buffers, registered one of them again, and replaced either rank: the bits were those of an undisturbed run. But [an abort of the body that deletes one](an-abort-makes-a-deleted-buffer-persistent.md) goes wrong.
