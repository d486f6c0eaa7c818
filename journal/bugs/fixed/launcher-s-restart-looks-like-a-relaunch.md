# A rank that `driftsum run` had restarted was taken for a relaunch if paused hosts were replaced too, and the job ended

Status: fixed

**How it showed.** One agent of two is paused, and its rank is also started elsewhere. The other host's rank crashes, and its launcher restarts it. That host's agent exited after
a minute, with a vote that the job needed when the first host woke.

**Cause.** The agent took the new agent for [the sign of a relaunch](crash-during-a-long-pause-ends-the-job.md), and made way.

**Fix.** A rank tells its agent which run it was last in, from the record that its launcher keeps. If that is the agent's own run, the process is no relaunch, and the agent
stays for it, whatever new agents come: until a minute after it last asked, and at most for `timeout`. `DRIFTSUM_RESTARTS` would not do, since the ranks of a relaunch may crash
and be restarted too. They have no record of the old run. After `--restart-job` the job has another name, and so other agents.

This holds only while the agent hears no majority. To a majority, a host that is silent and has a replacement is dead, so a run without ranks is over, and the next starts after a minute as before.
For ranks that are restarted in any other way, [the bug is open](../open/replacements-look-like-a-relaunch.md).

**Test.** `tests/test_restart_during_a_pause.py`, on real launchers. Without the fix, rank 1 was restarted after 66 s, and the test hung. In `crates/protocol/tests/membership/failures.rs`: `ranks_that_a_launcher_restarts_outwait_paused_hosts_that_are_replaced_too`,
with a pause of 500 s, and the two tests after it, which show that the agent does end. In the simulator, half of all runs have such launchers. Its faults last at most 30 s, so it
can show that the fix does harm, but not the bug.

**Cost.** Wire version 40. Suppose that half of the hosts lose power and are started again, while the other half's launchers live on and restart their ranks. The old agents then
stay for `timeout`, and not a minute, as they do when one old rank lives. If the old launchers are stopped, a relaunch waits for up to a minute from then.

**Attempts to break it.** A second reader, who only read it, went through relaunches, `--restart-job`, spares, rebooted hosts and hosts that have finished, and found no fault beyond that cost.

An independent check then tried these once each on real launchers, with a `timeout` of an hour, and did not break it:

- With two ranks on each host, both of one host crashed, and outwaited a pause of 65 s during which one of the other's was also started elsewhere.
- One host of two was frozen for good, and the job was launched again under the same name. The new rank on the other host crashed while it waited, and was restarted. The new job began at
  iteration 0 after 60 s, and no sum had a share of the old. That also held if the old launcher had restarted its rank first.
- A spare took the frozen host's place while the other host's rank crashed. With `--restart-job` the next run began after 10 s, and with `--restart` the launchers ended with an error after 8 s.

The test's order of events was read for races. It passed twice under load, and 14 times with a pause of 0.3 or 3 s.
