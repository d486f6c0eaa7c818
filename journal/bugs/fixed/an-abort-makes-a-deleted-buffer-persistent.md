# An abort brings back an unsaved buffer that the body has deleted, but as a persistent one

Status: fixed

**How it showed.** In an independent check, a body deleted a buffer with `persistent=False`, and a rank died in that attempt. The survivor's `state_dict()` then had the buffer, and the replacement's heal raised `Mismatch`.

**Cause.** `del` also takes the name out of the module's set of buffers that aren't persistent. An abort puts back the buffers, and not that set.

**Fix.** It puts the names back too.

**Test.** `test_an_abort_brings_a_deleted_buffer_back_as_an_unsaved_one` in `tests/test_replica_first_buffers.py`.

**Cost.** A copy of that set for each module, in every attempt.

**Attempts to break it.** Read only, by a second reader, who reported nothing.
