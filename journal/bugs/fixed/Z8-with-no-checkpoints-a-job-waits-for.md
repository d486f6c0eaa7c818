# With no checkpoints, a job waits for ever once a rank is given up

Status: fixed

**Found by** an independent check of the fixes that keep a last copy.

**How it shows.** In a job on one host with no spare, a rank uses up --max-restarts. Nothing can bring it back. A wait for ranks that have left for good must raise, and the launcher must exit with an error. The control has a folder for checkpoints.

**Cause,** from reading: client/overdue.rs:63 knows only `Fault::Departed`.

**Fix.** The launcher tells its agent of a rank that it gives up. If the job has one host and no folder, and `max_missing` doesn't cover that rank, waits end at `timeout`: a repair would end the other ranks anyway.

**Cost.** None.

**What is left, and why it must stay.** On several hosts the holders still wait. They have the only state, and a new launcher on the failed host brings the rank back, at any later time. To end them would trade a wait for a loss. Their log says so each minute. `copies/job_on_two_hosts_outlives_a_rank_that_was_given_up.py` shows it, and is expected to fail.

**Test.** `tests/reproducers/copies/job_outlives_a_rank_that_was_given_up.py`.
