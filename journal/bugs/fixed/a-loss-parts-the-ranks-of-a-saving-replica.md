# A loss during a partial save left the ranks of a replica waiting for each other

Status: fixed

**How it showed.** Only the second of three sharded replicas saved. One of its ranks was told that it waited in vain. Then the third replica lost a rank, and the other rank called. Neither returned, and the rest of the job timed out.
This came with [the fix for partial saves](some-partial-saves-stop-the-job.md), and was in no release.

**Cause.** A rank that wants to write or leave asks its replica's other ranks. One that had chosen to stay, as after a loss, didn't answer.

**Fix.** The ranks of a replica always agree on their choice.

**Test.** `test_a_replica_whose_ranks_see_a_loss_and_a_desertion_goes_one_way` in `tests/checkpoint/test_partial_saves.py`.

**Cost.** One more small call in each sharded replica that doesn't write.

**Attempts to break it.** A second independent check read the fix, and ran its test twice with ranks that were late at random, and once with the second rank 3 s later still. Nothing broke.
