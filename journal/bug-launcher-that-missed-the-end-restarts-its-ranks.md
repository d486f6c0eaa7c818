# A launcher that was down when its job ended restarts its ranks up to the limit

Status: open

**How it showed.** A host was killed, the others finished, and its launcher was started again. Its rank waited for `timeout` in each life: 110 minutes
in all, by default.

**Cause.** Nobody is left to tell it.

**Fix.** None is possible without a store that outlives the job. The launcher sees just what the first host of a new launch sees, and that one must
wait for the others.

**Test.** `tests/test_launcher_limits.py`: `test_a_launcher_that_was_down_at_the_end_does_not_restart_its_ranks`, which is expected to fail.

**Cost.** None.
