# Two launches of one command, each of which is first on some hosts, are summed with each other

Status: open

**How it showed.** Launch A starts on host 0 and launch B on host 1, with the same hostfile, token and command. They differ only in a variable or in
their directory. The two halves form a job. The other halves are refused if they come while it runs, but by then sums may have been made.

**Cause.** Each host's launcher is started by itself, and nothing that it is given says which launch it belongs to.

**Fix.** None is possible without more from the user. We looked at having the launchers agree on a random name, but they would agree just as well
across launches: the first two launchers do and see exactly what the two of one launch would, and one launch must be allowed to start. Hashing all
variables or the directory would split nearly every real job, since hosts differ in them. Give each launch its own `DRIFTSUM_JOB`. Under Slurm the
job's id does that.

**Test.** `tests/test_two_launches.py`: `test_one_command_twice_that_reaches_the_hosts_in_opposite_orders`, which is expected to fail.

**Cost.** None.

**Attempts to break it.** An independent check read the argument, and found no way round it.
