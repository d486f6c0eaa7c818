# A `save_checkpoint` that only some ranks call stops the job

Status: open

**How it showed.** With `if rank == 0: replica.save_checkpoint(...)` in `on_commit`, all ranks stood for `timeout` and failed, and nothing was written. The documents have always asked for the call on every rank,
but such a script used to work while no rank failed. It still does if the others close the job next, or after an exception in a body.

**Cause.** Since [the fix for missing checkpoints](bug-checkpoints-are-silently-missing.md) the writer waits for the others in the save, while they wait for it in the next iteration.

**Fix.** None, but the writer's error now says that every rank must call it. A writer could stop waiting after a few seconds: a trial showed that the job survives a call that is never answered. But if a rank is then lost,
the others can't know whether the writer has gone on, so a right script would lose the takeover by the next replica. The earlier fix stays, since that bug was silent.

**Test.** `test_the_first_replica_alone_may_save` in `tests/test_checkpoints.py` is expected to fail.

**Cost.** None known.
