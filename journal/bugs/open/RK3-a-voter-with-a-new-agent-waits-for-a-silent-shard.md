# After its agent's death, a pre-empted voter doesn't save while another shard's only host is silent

Status: open. It is what [VW2's fix](../fixed/VW2-a-rank-that-has-voted-saves-nothing-under-a-new-agent.md) leaves, and d2df974d has it too.

**Found by** an independent check of that fix.

**How it shows.** On the plain API, a rank waits in a vote for a silent host, its own agent dies, and its host gets SIGTERM. It pledges the state before its vote, and waits for a pledge or a file of every other shard. The silent host makes neither, so the scheduler's kill takes that shard's last copy. P190.

**Cause.** The new agent can't know whether the dead one had acknowledged the commit, so it may not refuse it: see [the design](../../design/saving-in-a-vote.md).

**What is fixed.** If the others have saved the commit itself, the rank [follows their files](../fixed/VW1-a-saved-commit-is-not-matched-with-a-live-vote.md). That ended the check's first case, in two runs of two.

**Left to try.** Another host's file of the state *before* the vote shows that it has refused the commit. If no view can do without that host, the rank could save too. We had no time to build and check that.

**Test.** `tests/reproducers/core/new_agents_voter_waits_for_a_silent_shard.py`, expected to fail.
