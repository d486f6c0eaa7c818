# `driftsum run` killed healthy ranks in three ways, and left ranks running in a fourth

Status: fixed

**How it showed.** Under `nohup` it ended at logout. If one restart could not be started, all its ranks died. Under `timeout`, ranks were killed
before they could save. And if it was killed, ranks that a script had started went on.

**Cause.** It caught SIGHUP even if that was ignored; treated any failure to start as fatal; turned a second SIGTERM, which `timeout` sends at once,
into SIGKILL; and relied on a signal that reaches only its own children.

**Fix.** An ignored SIGHUP stays ignored. A failed restart counts as that rank's failure, with code 127. A signal within 0.5 s of the last is dropped,
and only a second SIGINT or SIGQUIT kills. Each rank inherits a pipe whose closing kills its process group; the launcher disarms that when the rank
exits.

**Test.** `tests/test_launcher_verdicts.py`: `test_a_launcher_under_nohup_outlives_its_terminal`, and the five tests that follow it.

**Cost.** A second SIGTERM no longer kills the ranks; SIGKILL does.

**Attempts to break it.** An independent check killed the launcher of a rank that Python's `subprocess` had started, with the pipe closed. The rank
died. One under `timeout` or `setsid` [did not](rank-in-its-own-group-outlives-the-launcher.md), which is fixed. The handling of signals was read only.
