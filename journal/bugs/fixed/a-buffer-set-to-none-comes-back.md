# An unsaved buffer that was set to None came back in a load or a heal

Status: fixed

**How it showed.** An independent check set a buffer with `persistent=False` to None, saved and loaded. The buffer had its built value again, with no error. So had a replacement's.

**Cause.** Checkpoints and heals left out every buffer that was None.

**Fix.** They leave out only those that have been None from the start.

**Test.** `test_a_checkpoint_holds_an_unsaved_buffer_that_was_set_to_none` in `tests/test_replica_between_loops.py`, and `test_a_heal_brings_an_unsaved_buffer_that_was_set_to_none` in `tests/test_replica_rare_lines.py`.

**Cost.** An earlier release can't load a checkpoint with such a buffer.

**Attempts to break it.** An independent check used `del` instead, and [that is fixed too](a-deleted-buffer-comes-back.md). It only read the rest.
