# A second launch of one command is summed with the first if the first has failed on that host

Status: open

**How it showed.** The first launch's rank crashed on host 1, and the next launch began there, with another value in a variable. Host 0 summed its 1
with the new launch's 100.

**Cause.** Running the same command again is also how a repaired host comes back into its job.

**Fix.** None is possible without more from the user: the two do and see the same. We looked at comparing the variables with the failed launch's. That
would keep repaired hosts out, since each login and each start by systemd has variables of its own. Give each launch its own `DRIFTSUM_JOB`, or start
the second only when the first has ended on all hosts.

**Test.** `tests/test_launcher_limits.py`: `test_a_second_launch_stays_out_of_a_first_that_has_failed_on_one_host`, which is expected to fail.

**Cost.** None.
