# A second launch of one command was summed with the first if the first had failed on that host

Status: fixed

**How it showed.** The first launch's rank crashed on host 1, and the next launch began there, with another value in a variable. Host 0 summed its 1
with the new launch's 100. A loop such as `for LR in …` on each host does that at the first crash.

**Cause.** Running the same command again is also how a repaired host comes back into its job, and nothing else was compared.

**Fix.** A launcher that fails or is stopped leaves its run's number, its session, and a hash of each variable and of its directory. Within one
session, such as a shell and its scripts, only the user changes those. So a launch from that session that differs is a new job. It says what differs,
its ranks wait for the old run to end, and it ignores the old launchers' gossip, which could give it a place in their next run. The old job is not
harmed: a new agent may admit such a rank before it knows the run, and the rank then leaves as if it had crashed. [Where nothing shows that the user has
changed the launch](second-launch-looks-like-a-repair.md), the bug remains.

**Test.** `tests/test_two_launches.py`: `test_a_second_launch_stays_out_of_a_first_that_has_failed_on_one_host`. The two after it check that a repair
still works. `crates/cli/src/run/gossip/tests.rs`: `a_launcher_of_another_launch_gets_no_place_in_this_one_or_in_its_next_run`.

**Cost.** A repair from the same shell with another variable, such as `NCCL_DEBUG` or a count of attempts, needs the `DRIFTSUM_JOB` that the launcher
prints. Without that it waits. A file of a few KB stays in `/tmp` after a failed launch.

**Attempts to break it.** An independent check got mixed sums [after a killed launcher, and on a plain job's
spare](second-launch-follows-a-killed-launcher.md), which are fixed. By reading only: a note can be read only by its user, other users' files and
links are ignored, and its hashes are salted with a secret. If the second launch is taken for a repair on only some hosts, their launchers join the first
one's gossip, and its other launchers ignore them for good. Those hosts then count as gone in a whole restart.
