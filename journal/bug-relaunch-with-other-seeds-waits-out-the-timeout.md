# After a power cut, a relaunch with other seeds waits for the old job's whole `timeout`

Status: open

**How it showed.** On real processes, the agent of one host of two was stopped for good, and the other's rank was killed. The job was launched again under the same name, with a new host as
its only seed, as one does when the seed has lost power. The old agent left after `timeout`, and not after a minute. So `init()` gives up first if the relaunch has a shorter `timeout`.

**Cause.** [The fix for a crash during a long pause](bug-crash-during-a-long-pause-ends-the-job.md) keeps an agent for a process that may be a restarted rank, unless it meets the relaunch's new agents.
It meets them only through its own seeds.

**Fix.** None yet. A rank could tell its agent its first seeds, and the agent need not stay for a process that has none of its own. A trial of that passed the test. It changes the wire version.

**Test.** `tests/test_relaunch_after_a_power_cut.py`, which is expected to fail.

**Cost.** The relaunch starts late, or `init()` fails. No sum is wrong. A `DRIFTSUM_JOB` of its own avoids it.
