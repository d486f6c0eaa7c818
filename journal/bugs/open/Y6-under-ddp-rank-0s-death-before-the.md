# If a script reads `joined_late`, a death in the first replica before the first iteration ends the job

Status: open

**Found by** an independent check of the fixes to `Replica`.

**How it shows.** Rank 0 is killed after DDP has spread its pretrained weights, before iteration 0. A replacement skips reading them. The job must go on from DDP's. The control has no kill.

**Cause,** from reading: `_replica/initial_weights.py:32` no longer counts DDP's broadcast.

**Why no fix is possible.** It takes a script that reads `comm.joined_late`, and ends the job before any training. Add a second guarded read on rank 0, after the line of the kill. No process ever runs it, so all make the same calls and have the same tensors in both scripts. To go on from DDP's weights would train the second from the wrong ones, which is [T2](../fixed/T2-a-later-replica-trains-from-random-weights.md). So all raise `StateLost`, with or without DDP. Read the weights whatever `joined_late` says, and the job goes on.

**Test.** `tests/reproducers/replicas/kill_after_ddp_has_spread_the_weights_ends_the_job.py`, expected to fail.
