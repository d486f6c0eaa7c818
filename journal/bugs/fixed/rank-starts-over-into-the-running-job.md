# A rank that started over in the same process brought its untrained shard into the running job

Status: fixed

**How it showed.** A retry loop around `train()` called `destroy_process_group()` in its `except`, and started again. The other rank's FSDP2
forward passes then mixed shards of iterations 4 and 0, with no error.

**Cause.** Inside an `except`, closing is an abort, so the next start joins the old job. The guard against replacements that lack the job's
state applied only to a process's first communicator.

**Fix.** The guard applies to every communicator.

**Test.** In `tests/backend/test_torch_order.py`: `test_a_rank_that_starts_over_in_its_process_must_rejoin_first`.

**Cost.** Ranks that all abort and start over together get that `ConfigError` too if they find the old job still running, since none can
tell that it is not alone. They must call `rejoin()`, or take a new `DRIFTSUM_JOB`.

**Attempts to break it.** An independent check read the fix and ran its test again, and found nothing. It tried no attack of its own.
