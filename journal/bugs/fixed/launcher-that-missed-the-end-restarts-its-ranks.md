# A launcher that was down when its job ended restarts its ranks up to the limit

Status: fixed

**Fixed**, as far as it can be decided, by [formations](../../design/formations.md). The launcher waits once, for `timeout`, restarts nothing and exits with an error. That is a stated limit: it can't tell a job that is over from one that has yet to start. The test is `test_a_launcher_that_was_down_at_the_end_waits_once_and_fails`.

**How it showed.** A host was killed, the others finished, and its launcher was started again. Its rank waited for `timeout` in each life: 110 minutes
in all, by default.

**Cause.** Nobody is left to tell it.

**Fix.** None is possible. Take two executions. In both, host 2 is killed, the others finish and exit, and the
command is started on host 2 again. In the first, that was meant as a repair, and nobody else will come. In the second it is the next launch, and the
other hosts follow after more than one `timeout`, as pods that wait for a node do. Until then host 2 has the same files and hears the same silence in
both. The second must go on restarting, as [documented](../../../docs/operate/launchers.md#restarts), so the first does too. A note of the old job on host 2 is
the same in both, and the others can't stay to tell it, since it may be down for any time. A store that outlives the job would say "finished" in both. It would help
only if no launch ever reused a name. Nor can the launcher give up sooner just because its note says that its predecessor was killed: so it says when all hosts
lost power, and come back one by one. Lower `--max-restarts` to bound the wait.

**Test.** `tests/test_launcher_limits.py`: `test_a_launcher_that_was_down_at_the_end_does_not_restart_its_ranks`, which is expected to fail.

**Cost.** None.

**Attempts to break it.** An independent check read the argument, and agreed. It corrected the claim that a store alone would be a fix.
