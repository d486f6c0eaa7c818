# A death before DDP is built ends the job

Status: open

**Found by** an independent check of generated scripts.

**How it shows.** One rank is killed while it builds its model, before DDP wraps that. `--restart` ends with 86.

**Cause,** from reading: `_backend/policy.py:113`: the survivor's set-up call raises `Incomplete`, so it exits too, and the replacement gets `StateLost`.

**Test.** `tests/reproducers/scripts/kill_before_ddp_is_built_ends_the_job.py`, expected to fail.
