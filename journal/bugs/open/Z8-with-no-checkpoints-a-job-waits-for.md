# With no checkpoints, a job waits for ever once a rank is given up

Status: open

**Found by** an independent check of the fixes that keep a last copy.

**How it shows.** In a job on one host with no spare, a rank uses up --max-restarts. Nothing can bring it back. A wait for ranks that have left for good must raise, and the launcher must exit with an error. The control has a folder for checkpoints.

**Cause,** from reading: client/overdue.rs:63 knows only `Fault::Departed`.

**Test.** `tests/reproducers/copies/job_outlives_a_rank_that_was_given_up.py`, expected to fail.
