# A saved shard of a commit was not matched with a live vote for it

**Found by** an independent check of the promises.

**How it showed.** A cut keeps one host from hearing that its vote has committed. The other is pre-empted, and saves its shard of that commit. At its next launch the job ends with `StateLost`, though every shard exists. P60, P190. d2df974d has it too.

**Cause.** A formation took the newest state only from what live hosts know, and from whole checkpoints.

**Fix.** Only a state that has committed has files. So one that has files, and for which an offered rank has voted, counts as the newest if files and votes together have all its shards. Otherwise the state before it may be the only whole one, and nothing changes.

**Test.** `tests/reproducers/core/saved_commit_is_not_matched_with_a_live_vote.py`.

**Second fix.** If the voter's host was pre-empted too, its rank pledged the older state in vain until the scheduler killed it. Its agent now takes such a file for the vote's outcome, so the rank updates and saves the same state as the others. It doesn't if some other host's shard has been saved only as it was before, since that state may then be the only one that can become whole.

**Test.** `core/voter_does_not_follow_a_saved_commit.py`.
