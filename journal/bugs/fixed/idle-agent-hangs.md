# An agent with one worker never answered again after two idle minutes

Status: fixed

**How it showed.** On two processors, 15 of 16 jobs hung within two pauses. In a later run of the same check, with the fix, all 5 jobs finished.

**Cause.** When the loop dismissed its last worker, it took the event that should have woken that worker. No task ran after that.

**Fix.** The loop doesn't poll the workers' sockets while a worker does. See [idle-spells](../../design/idle-spells.md).

**Test.** `no_task_byte_or_thread_is_left_behind` in `crates/agent/src/workers/idle_spells.rs`, and the `loom` models in `workers/tests.rs`.

**Cost.** None known.

**Attempts to break it.** An independent check only ran its tests again.
