# A paused host splits a pre-emption's checkpoint

**Found by** an independent check of the fixes to pre-emption (DR1). It came with the fix of PA3: d2df974d keeps all commits.

**How it shows.** A sharded job on the plain API is pre-empted while one host's agent is paused, just after its vote, for longer than `patience`. The folder holds one shard of commit N and the other of N+1. The launchers exit with 143 and no warning, and the next launch has neither commit.

**Cause.** A rank that has saved in its vote runs no `update` (`has_spoilt_body` in `poll_outcome`), so it never makes N+1. The paused host's rank updates, and saves only N+1.

**Attempts.** None has been built, for lack of time. By reading:

- An `update` after the save brings PA3's wrong weights back, and writes them to the checkpoint.
- A save only once the silent host is given up may never come where there is no quorum, which is K17's loss.
- The paused host's rank could keep its shard of N too. It must learn that before it updates, which probably takes a new message.

**Test.** `tests/reproducers/edges/commit_after_a_save_in_its_vote_splits_the_checkpoint.py`, an expected failure.
