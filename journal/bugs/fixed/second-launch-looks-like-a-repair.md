# A second launch from another login is summed with the first if the first has failed on that host

Status: fixed

**Fixed** by [making a launch's name once](../../design/a-name-is-made-once.md). A launch with no name is refused. The tests are in `tests/launcher/test_launch_names.py`.

**How it showed.** As in [the case that is fixed](second-launch-replaces-a-failed-host.md), but the second launch comes from another login or
service, or differs only in a file. It also happens if the first launch's ranks had yet to join on that host, since it then leaves no note.

**Cause.** Running the same command again is also how a repaired host comes back into its job.

**Fix.** None is possible in general. Take two executions. In both, host 1's rank crashes and its launcher exits, while host 0 waits for a
replacement. The user logs in to host 1, edits a file or sets a variable, and runs the command again.

| what the user meant | must end in |
|---|---|
| a repair: the edit mends what made the rank crash | a sum of both hosts |
| a new launch: the edit changes the experiment, and host 0 is to follow in an hour | no such sum |

For that hour, every process on both hosts has the same inputs in the two, so they end alike. To refuse the second is to refuse the first, which
[the documents promise](../../../docs/operate/launchers.md#spare-hosts). Comparing variables across logins would even refuse a repair with no edit at all, since each
login and each start by systemd has variables of its own, and no list of them is complete.

A later review looked for a partial fix, which would refuse only some second launches. Each that it found refuses a repair too:

| refuse the launch if | the repair that this refuses |
|---|---|
| a file that the command names has changed | one whose edit mends the crash |
| a variable has changed that was equal on all hosts | one with another `PATH` or `NCCL_DEBUG`, or from a login with another `TERM` |
| a variable has changed in the same shell, though the first launch never joined | one that corrects the variable which kept the rank from starting |

Ranks that never joined have no run to name, and their launcher may have met no other. Host 0 may then belong to the first launch, or have been
started once, beside a false start on host 1 that the user has corrected. That is [the case of two launches at once](one-command-launched-twice-at-once.md).
[A launcher that was killed](second-launch-follows-a-killed-launcher.md) is covered. Give each launch its own `DRIFTSUM_JOB`, or start the second only
when the first has ended on all hosts.

**Test.** `tests/test_launcher_limits.py`: `test_a_second_launch_from_another_login_stays_out_of_a_failed_first`, which is expected to fail.

**Cost.** None.
