# A crash while half of the hosts are paused ends the job after a minute

Status: open

**How it showed.** On real processes, one agent of two was paused for 68 s. The other host's rank was killed, and restarted 3 s later. That host's agent
exited, and the rank that woke got `NoQuorum`.

**Cause.** An agent that hears of no rank can't tell a pause of the others from a power cut, and so can't tell a restarted rank from a relaunch. It keeps
the process waiting, and exits after a minute, with a vote that the job needs.

**Fix.** None yet. [A restarted rank is taken in](bug-restarted-rank-waits-out-a-pause.md) as long as any rank on its side lives. If it were taken in without
that, a dead run would swallow its relaunch after a power cut. A full fix needs the process to say which launch it belongs to.

**Test.** `still_open_crashes_during_a_pause_of_half_of_the_hosts_end_the_job_after_a_minute` in `crates/protocol/tests/membership/open.rs`.

**Cost.** The job must be launched again. The ranks that were paused keep their state, and can write a checkpoint.
