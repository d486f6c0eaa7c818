# A crash while half of the hosts are paused ends the job after a minute

Status: open

**How it showed.** On real processes, one agent of two was paused for 68 s. The other host's rank was killed, and restarted 3 s later. That host's agent
exited, and the rank that woke got `NoQuorum`.

**Cause.** An agent that hears of no rank can't tell a pause of the others from a power cut, and so can't tell a restarted rank from a relaunch. It keeps
the process waiting, and exits after a minute, with a vote that the job needs. [The fix for relaunches](bug-dead-run-swallows-its-relaunch.md) has widened
this: a restarted rank now also waits while other ranks on its side live, so they need not all be down at once.

**Fix.** None yet. One attempt had `Run::is_stuck` spare an agent whose vote is needed, unless a new agent has claimed a silent host. It failed on two
hosts, where `Linger::welcomes` keeps the rank waiting too. If both gave way, a dead run would swallow its relaunch after a power cut. A full fix needs
the process to say which launch it belongs to.

**Test.** `still_open_crashes_during_a_pause_of_half_of_the_hosts_end_the_job_after_a_minute` in `crates/protocol/tests/membership/open.rs`.

**Cost.** The job must be launched again. The ranks that were paused keep their state, and can write a checkpoint.
