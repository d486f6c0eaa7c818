# A second `Replica` fails if replica 0 stays away

Status: open

**Found by** an independent check of the fixes to `Replica`.

**How it shows.** Rank 0 of three is lost for good, which max_missing allows. A second stage adds a seeded head. The other two must finish. The control loses rank 2.

**Cause,** from reading: `_replica/initial_weights.py:32,77`.

**Why no fix is possible.** Add one line to the script, in which rank 0 alone reads pretrained weights for the head, as the guide allows. Rank 0 is lost before that line, so the survivors make the same calls and have the same tensors in both scripts. If they go on in one, they train from random weights in the other, which is [T2](../fixed/T2-a-later-replica-trains-from-random-weights.md). So they wait for `timeout`, and raise. The script may catch that and try again, or have every rank call `load_checkpoint`.

**Test.** `tests/reproducers/replicas/second_stage_needs_the_lost_first_replica.py`, expected to fail.
