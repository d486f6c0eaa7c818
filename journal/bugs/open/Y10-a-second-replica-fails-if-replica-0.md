# A second `Replica` fails if replica 0 stays away

Status: open

**Found by** an independent check of the fixes to `Replica`.

**How it shows.** Rank 0 of three is lost for good, which max_missing allows. A second stage adds a seeded head. The other two must finish. The control loses rank 2.

**Cause,** from reading: `_replica/initial_weights.py:32,77`. Fix: at the deadline, a later `Replica` could warn and go on from the first present replica, as line 61 does for weights in doubt. That may give random weights for pretrained ones, so weigh it against T2.

**Test.** `tests/reproducers/replicas/second_stage_needs_the_lost_first_replica.py`, expected to fail.
