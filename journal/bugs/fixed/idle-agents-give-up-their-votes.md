# An agent without ranks gave up its vote after `timeout`, though the job still ran

Status: fixed

**How it showed.** Two of four hosts lost their ranks, within `max_missing`. One `timeout` later their agents exited, and steps stopped for good.

**Cause.** The agent's time ran out whether or not it had a vote. The simulator's `timeout` was always 10 minutes, longer than any run.

**Fix.** A voter never expires. It still ends with the job's last rank.

**Test.** In the simulator's `regressions/partings.rs`, `idle_agents_keep_their_votes_for_longer_than_the_timeout`; the family `timeouts`; the
mutation `let-a-voter-expire`.

**Cost.** A host whose ranks are never restarted keeps its agent until the job ends.

**Attempts to break it.** An independent check ran 1,500 fresh seeds of `timeouts`, and none failed.
