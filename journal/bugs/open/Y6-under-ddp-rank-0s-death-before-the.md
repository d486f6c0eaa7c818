# Under DDP, rank 0's death before the first iteration can end the job

Status: open

**Found by** an independent check of the fixes to `Replica`.

**How it shows.** Rank 0 is killed after DDP has spread its pretrained weights, before iteration 0. A replacement skips reading them. The job must go on from DDP's. The control has no kill.

**Cause,** from reading: `_replica/initial_weights.py:32` no longer counts DDP's broadcast. compatibility.md doesn't list that.

**Test.** `tests/reproducers/replicas/kill_after_ddp_has_spread_the_weights_ends_the_job.py`, expected to fail.
