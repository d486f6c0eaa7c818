# A crash while half of the hosts are paused ends the job if those are replaced too, and the rank is restarted by hand

Status: open

[Formations](../../design/formations.md) close this for transactional jobs, which form a new run, and under `driftsum run --restart`, whose agents stay. It is left for a plain job whose ranks are restarted by hand.

**How it showed.** In a test of membership alone, one host of two is paused, and a new agent is started for it elsewhere. The other host's rank has crashed, and is restarted.
Its agent exits after a minute, with a vote that the job would need if the first host woke.

**Cause.** Every rank has a new process, and half of the hosts are silent. That is also just what a relaunch after a power cut looks like, and then the agent must make way.

**Fix.** None is possible from what an agent sees now. Each process would have to say which launch it belongs to, and one that is started by hand doesn't know.
A rank that `driftsum run` has restarted does know, and [for those it is fixed](../fixed/launcher-s-restart-looks-like-a-relaunch.md), if the rank can reach its launcher's folder.
[Without the new agent](../fixed/crash-during-a-long-pause-ends-the-job.md) it is fixed.

The same doubt has [another side](../fixed/restarted-rank-waits-out-a-pause.md). A process that comes while an old rank still lives is taken in. If it was a relaunch after all, it waits
in the old run until `timeout`, and gets `NoQuorum`. That breaks no promise. The job was not ending when it came, the wait is bounded, and its error is true. Sending it away once the silent hosts are claimed
would break one, since they may be only paused, and hold the state. End all old ranks before a relaunch, or give it another `DRIFTSUM_JOB`.

**Test.** In `crates/protocol/tests/membership`: `still_open_a_crash_during_a_long_pause_ends_the_job_if_the_paused_host_is_replaced_too`. The other side is in
`a_rank_that_was_taken_in_keeps_its_agent_s_vote_though_the_silent_hosts_are_claimed`.

**Cost.** The new processes start a new job. The ranks that were paused keep their state, and can write a checkpoint.
