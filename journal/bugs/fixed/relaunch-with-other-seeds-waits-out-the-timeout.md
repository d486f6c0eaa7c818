# After a power cut, a relaunch with other seeds waited for the old job's whole `timeout`

Status: fixed

**How it showed.** On real processes, the agent of one host of two was stopped for good, and the other's rank was killed. The job was launched again under the same name, with a new host as
its only seed, as one does when the seed has lost power. The old agent left after `timeout`, and not after a minute. So `init()` gives up first if the relaunch has a shorter `timeout`.

**Cause.** [The fix for a crash during a long pause](crash-during-a-long-pause-ends-the-job.md) keeps an agent for a process that may be a restarted rank, unless it meets the relaunch's new agents.
It meets them only through its own seeds. No release had this bug.

**Fix.** A rank tells its agent its first 16 seeds. The agent doesn't stay for a process that has none of its own.

**Test.** `tests/test_relaunch_after_a_power_cut.py`. It hung without the fix.

**Cost.** Wire version 39. A rank that is restarted with wholly other seeds during a long pause gets only the old minute. A relaunch still waits up to `timeout` if it keeps some old seeds, and all of those stay silent.

**Attempts to break it.** An independent check ran jobs with 201 seeds, and with 16 seeds of 250 characters, and read the change. It found nothing.
