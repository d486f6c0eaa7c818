# A death before the sanity check ends the job

Status: open

**Found by** an independent check of generated scripts.

**How it shows.** The model has a batch norm, and one rank is killed in set-up. `--restart` ends with 86.

**Test.** `tests/reproducers/scripts/lightning_kill_before_the_sanity_check_ends_the_job.py`, expected to fail.
