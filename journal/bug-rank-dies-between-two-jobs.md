# A rank that dies between two jobs of one program is not restarted into the second

Status: open

**How it showed.** It had closed the first job. Its replacement skipped that one, and every rank got `StateLost` from the second. The launcher exited
with an error. A rank that dies inside the second job is restarted as usual.

**Cause.** Since [the launcher stopped training again from 0](bug-launcher-trains-again-from-0.md), a replacement for a rank that had closed never
begins a job. Before, this worked if the rank died while the first job's agent still ran. Once that has exited, the launcher takes the death for a
failure after the end, and restarts nothing.

**Fix.** None yet. The rank's record would have to name every job that it has been in, and the launcher would have to restart ranks after a job's end.
We keep the earlier fix, since training again in silence was worse than this error.

**Test.** `tests/test_launcher_limits.py`: `test_a_rank_that_dies_between_two_jobs_is_restarted_into_the_second`, which is expected to fail.

**Cost.** None.
