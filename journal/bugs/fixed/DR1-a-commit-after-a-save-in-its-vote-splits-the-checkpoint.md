# A paused host splits a pre-emption's checkpoint

**Found by** an independent check of the fixes to pre-emption (DR1). It came with the fix of PA3: d2df974d keeps all commits.

**How it shows.** A sharded job on the plain API is pre-empted while one host's agent is paused, just after its vote, for longer than `patience`. The folder holds one shard of commit N and the other of N+1. The launchers exit with 143 and no warning, and the next launch has neither commit.

**Cause.** A rank that has saved in its vote runs no `update`, so it never makes N+1. The paused host's rank updates, and saves only N+1.

**Fix.** Two rules, which [the design](../../design/saving-in-a-vote.md) explains. A leaving host that has yet to acknowledge the commit refuses it, so its ranks save as they enter. If it has, a rank on the plain API saves only once the holders of all other shards have pledged to do the same, in the folder.

**Cost.** A rank whose pledge is never matched waits until the scheduler kills. Its file alone could not have been resumed from.

**Test.** `tests/reproducers/edges/commit_after_a_save_in_its_vote_splits_the_checkpoint.py`, `tests/launcher/test_notice_votes.py`, and a unit test of the pledges.
