# Two launches of one command, each of which is first on some hosts, are summed with each other

Status: fixed

**Fixed** by [making a launch's name once](../../design/a-name-is-made-once.md). A launch with no name is refused. The tests are in `tests/launcher/test_launch_names.py`.

**How it showed.** Launch A starts on host 0 and launch B on host 1, with the same hostfile, token and command. They differ only in a variable or in
their directory. The two halves form a job. The other halves are refused if they come while it runs, but by then sums may have been made.

**Cause.** Each host's launcher is started by itself, and nothing that it is given says which launch it belongs to.

**Fix.** None is possible. Take two executions, on hosts that have never run the job:

| | host 0, at time 0 | host 1, at time 0 | an hour later | must end in |
|---|---|---|---|---|
| one launch, with a variable that names each host's part of the data | `PART=a driftsum run …` | `PART=b driftsum run …` | nothing | a sum of both hosts |
| two launches, A with `PART=a` and B with `PART=b` | the same, for A | the same, for B | A reaches host 1, and B host 0 | no such sum |

For that hour, each launcher and rank has the same arguments, variables, files, parents and clock in both. So by induction they send the same
messages, with the same chances if they draw random numbers. The first execution must sum within `timeout`, so the second does too. Which of the two it
was is known only to the user. Waiting longer doesn't help, since the hour can be any time. Nor does a name that the launchers agree on, since they
agree on it in both.

Whatever refuses the second execution thus refuses the first, which is right today. We looked at four such rules:

| rule | why not |
|---|---|
| Hosts must have the same variables and directory. | Nearly all real jobs fail it: `HOSTNAME`, `SSH_CONNECTION`, a pod's index, a local scratch folder. |
| The same, but only for variables that the user has set. | The first row above fails it. And launches that differ in a file still mix. |
| Several hosts always need `DRIFTSUM_JOB`. | It refuses every such script. And a name that is exported once, as the token is, is the same in both launches. |
| The ids of other schedulers, such as PBS, are part of the name. | `ssh` and `pdsh` drop them on all hosts but the first, and a repair from a login lacks them. |

The missing fact can only come from whoever starts the launch: give each its own `DRIFTSUM_JOB`. Under Slurm the job's id does that.

**Test.** `tests/test_two_launches.py`: `test_one_command_twice_that_reaches_the_hosts_in_opposite_orders`, which is expected to fail.

**Cost.** None.

**Attempts to break it.** An independent check read an earlier form of the argument, and found no way round it. Another read this form, and agreed.
