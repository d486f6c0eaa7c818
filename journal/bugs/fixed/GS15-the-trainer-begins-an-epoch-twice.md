# After a kill of rank 0, the Trainer began an epoch twice

**Found by** an independent check of the replays.

**How it showed.** Rank 0 is killed at an epoch's end. A callback's saved counter had 4 epochs for 3, and the weights differed, with no error. 0.1.0 does not have it.

**Cause.** The adapter noted the next epoch as begun before the ranks met. That meeting led back to the old epoch's last step, so the old epoch seemed new.

**Fix.** It notes the epoch after the meeting.

**Test.** `tests/reproducers/scripts/trainer_begins_an_epoch_twice_after_a_kill_of_rank_0.py`.
