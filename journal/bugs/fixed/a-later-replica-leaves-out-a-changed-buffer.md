# A second `Replica`'s checkpoint left out an unsaved buffer that had changed under the first

Status: fixed

**How it showed.** An independent check changed a buffer with `persistent=False` in place, made a second `Replica` of the model, and saved. A new job that loaded the checkpoint had the built value, with no error.

**Cause.** Each `Replica` took the buffers as it found them for those that the script builds.

**Fix.** A save compares with the values from when the process's first `Replica` of that module was made.

**Test.** `test_a_later_replica_saves_an_unsaved_buffer_that_an_earlier_one_changed` in `tests/test_replica_between_loops.py`.

**Cost.** None known.

**Attempts to break it.** An independent check read the fix and ran its tests, and found nothing. It wrote no script against it.
A later check saved under a second `Replica` with the model inside DDP or a larger model, and under a third. It changed the buffer in place or replaced it. Each load gave the saved value.
