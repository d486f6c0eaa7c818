# Two launches of `driftsum run` with one hostfile and one token were one job

Status: fixed

**How it showed.** Launches that summed 1s and 100s both got 101, and all exited with 0. Run in turn, the second launch joined the first, did no
iteration, and could exit with 0.

**Cause.** The job's name was a hash of the hostfile alone.

**Fix.** The command is part of the name. For two launches of one command, a launcher refuses to start while another with its name runs on its host.
And one that finishes leaves the number of its run in a file, so that the next launch's ranks wait for that run to end, as a process does after
`close()`. None of this needs UDP or `--restart`. [One case is left](one-command-launched-twice-at-once.md).

**Test.** `tests/test_two_launches.py`: the first three tests. The fourth checks that a drained host still comes back.

**Cost.** Hosts of one job that run different commands now need `DRIFTSUM_JOB`; without it they wait for `timeout`. So does a host whose ranks have
exited with 0, unasked, and that is to come back into the running job. A small file stays in `/tmp`.

**Attempts to break it.** An independent check got a second launch into the first [with another
`TMPDIR`](relaunch-with-another-tmpdir-joins-the-last-launch.md), which is fixed, and [after a
failure](second-launch-replaces-a-failed-host.md), which is fixed as far as a launcher can tell it from a repair. Hosts with different arguments were told only of two names that looked random.
The warning after 5 s and the error now say why, and what to set (`test_hosts_whose_commands_differ_are_told_what_to_do`). By reading only: another
user's file or link is ignored, and the file keeps ranks out of just one run, so it can't block a new job.
