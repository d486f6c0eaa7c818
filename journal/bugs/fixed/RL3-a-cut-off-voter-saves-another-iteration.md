# If a host is cut off in a vote and the whole job is then pre-empted, its shards may not make a checkpoint

It is what [VW1](VW1-a-saved-commit-is-not-matched-with-a-live-vote.md)'s second fix left. 0.1.0 loses this work too.

**Found by** an independent check of that fix.

**How it shows.** Two hosts hold one shard each. One doesn't hear that its vote has committed, and both are pre-empted at once. The other saves iteration 6. The first saves nothing, and still runs 40 s later. Under `Replica` it saves iteration 5 and exits. The work since the last whole checkpoint is lost. P190.

**A wrong guess.** By reading, we blamed the listing of the folder, which exists only during a formation. A build that listed it whenever a held host had an open vote still failed on the plain API. A host that is cut off has no quorum, so it lists the folder anyway.

**Causes.** On the plain API the file did settle the vote. But the agent told the rank to give up in the same turn, and the rank forgot that as it ran `update`. Its next call between iterations then waited for ever. Under `Replica` the voter saved in its vote, and its host left before the other's file was there.

**Fix.** The agent repeats that word each second while the rank waits in such a call. And the host of a rank that has saved one of several shards in its vote stays until that checkpoint is whole, a file settles the vote, or `patience` has passed with no sign that the next state is being written.

**Cost.** If the other shards' hosts are dead, such a host exits `patience` later. If they die in mid-write, it stays until the scheduler kills it. Its own file is on the disk by then.

**Tests.** `voter_does_not_follow_a_commit_if_both_are_pre_empted_at_once.py` and `voter_leaves_after_saving_the_state_before_a_commit.py`, in `tests/reproducers/core`.

**A lead, with no test.** If that commit is a loop's last, a barrier after the loop raises on the rank that knows of it, which then exits with no file.
