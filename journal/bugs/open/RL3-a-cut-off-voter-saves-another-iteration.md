# If a host is cut off in a vote and the whole job is then pre-empted, its shards may not make a checkpoint

Status: open. It is what [VW1](../fixed/VW1-a-saved-commit-is-not-matched-with-a-live-vote.md)'s second fix leaves. 0.1.0 loses this work too.

**Found by** an independent check of that fix.

**How it shows.** Two hosts hold one shard each. One doesn't hear that its vote has committed, and both are pre-empted at once. The other saves iteration 6. The first saves nothing, and still runs 40 s later. Under `Replica` it saves iteration 5 and exits. The work since the last whole checkpoint is lost. P190.

**Cause, by reading.** `settle_votes_by_files` reads a listing of the folder that exists only during a formation. Under `Replica` the voter saves in its vote, and its host leaves without waiting for a later file.

**Why it is open.** There was no time to try a fix. A held host with an open vote could list the folder again and again, and stay until its own iteration is whole or a file shows the next.

**Test.** `tests/reproducers/core/voter_does_not_follow_a_commit_if_both_are_pre_empted_at_once.py`, expected to fail.

**A lead, with no test.** If that commit is a loop's last, a barrier after the loop raises on the rank that knows of it, which then exits with no file.
