# `stop()` on SIGTERM ends a phase for good, if another loop follows

**Found by** an independent check of the operator's tools.

**How it showed.** The requeued job exits with 0 after phases of 12 and 208 iterations, where 200 and 20 are due.

**Cause.** The next loop makes one iteration before it stops too, and that update dropped the copy from before the first stop.

**Fix.** The copy is kept for as long as some host is being pre-empted.

**Test.** `tests/reproducers/checkpoints/stop_on_sigterm_cuts_the_first_of_two_phases_short.py`.

**Cost.** Iterations between such a stop and the job's end are made again.
