# TorchTitan with replicas left a periodic checkpoint out if its writer was killed

Status: fixed

**How it showed.** The first replica was killed as it began to save step 2. The other trained on, and the job had no checkpoint of that step.

**Cause.** Only the first replica knew that it was saving.

**Fix.** The replicas take turns, [as in `save_checkpoint`](checkpoints-are-silently-missing.md). That can't cover the background part of an asynchronous save, since no replica holds that step's state any longer.

**Test.** `test_another_replica_writes_a_periodic_checkpoint_if_the_first_dies` in `tests/frameworks/titan_replicas.py`, which needs TorchTitan: `./x frameworks` runs it.

**Cost.** A few small calls for each checkpoint. A writer whose disk hangs holds the job up for `timeout`.

**Attempts to break it.** An independent check reran the test, and paused the writer instead of killing it. The next replica wrote that checkpoint, but [the first deleted a later one as it woke](torchtitan-deletes-another-replicas-checkpoint.md).
