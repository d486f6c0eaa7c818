# An abort didn't put back the modes and unsaved buffers of a module in `state`

Status: fixed

**How it showed.** An independent check had each body add 1 to a teacher's buffer that isn't persistent, and killed a rank. After four iterations the survivor had counted five.

**Cause.** Of a module in `state`, only the `state_dict` was put back.

**Fix.** An abort treats its buffers and modes as it does the model's.

**Test.** `test_an_abort_undoes_the_modes_and_unsaved_buffers_of_a_module_in_state` in `tests/test_replica_rare_lines.py`.

**Cost.** One more copy of that module's buffers in every iteration.

**Attempts to break it.** A second check killed a rank with teachers that were sharded and caught gathered, compiled, lazy, or had a sparse buffer. All passed. It found that [an expanded buffer was refused](expanded-buffer-is-refused.md).
