# A checkpoint left out an unsaved buffer that had its built value again

Status: fixed

**How it showed.** A buffer with `persistent=False` was built as 1, set to 3 after the `Replica` was made, and was 1 again at a save. Loading that checkpoint gave 3, with no error.

**Cause.** A save compared the buffer with its value when the `Replica` was made. [A load](a-rollback-keeps-a-later-buffer.md) fills what is left out from copies that are taken when training begins.

**Fix.** A save holds each buffer that differs from either.

**Test.** `test_a_checkpoint_holds_an_unsaved_buffer_that_has_its_built_value_again` in `tests/test_replica_between_loops.py`.

**Cost.** Each save and load compares the unchanged unsaved buffers once more, in host memory. One that holds a NaN is now always saved.

**Attempts to break it.** An independent check tried 108 orders of values before training, during it, at the save and after it, written in place or replaced. Each came back right, in the same `Replica` and in a new one. It found two other cases that were left out: a buffer that had changed under an earlier `Replica` of the same model, and [one that was set to `None`](a-buffer-set-to-none-comes-back.md). Both are fixed.
