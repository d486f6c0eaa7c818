# A death before the sanity check ends the job

Status: fixed

**Found by** an independent check of generated scripts.

**How it shows.** The model has a batch norm, and one rank is killed in set-up. `--restart` ends with 86.

**Fix.** DDP broadcast its buffers in the sanity check, which needed the lost rank. It no longer does. The buffers come with rank 0's weights.

**Cost, and what is left.** The sanity check uses each rank's own buffers, as it does its own weights.

**Test.** `tests/reproducers/scripts/lightning_kill_before_the_sanity_check_ends_the_job.py`.
