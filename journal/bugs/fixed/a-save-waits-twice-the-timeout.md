# If the writer's disk hung, `save_checkpoint` waited for twice `timeout`

Status: fixed

**How it showed.** With `max_missing=0`, the other ranks raised `Timeout` only after about twice that time.

**Cause.** The writer's thread answered the others for `timeout`, and then fell silent so that the writer would be dropped. Where none may be dropped, the others' last call began a `timeout` of its own.

**Fix.** If the job can't do without the writer, its thread says that the time is up, and all ranks raise. Announcing a save and writing it now share one `timeout`. A writer that can be dropped still is, after
`patience` more, and the next one has its own `timeout`: it could not take over otherwise.

**Test.** `test_the_others_give_up_once_a_writer_has_used_up_timeout` in `tests/checkpoint/test_checkpoints.py`.

**Cost.** In a job that can't spare the writer, a save that takes between once and twice `timeout` used to succeed, and now raises.

**Attempts to break it.** Read only, by an independent check, which found no fault.
