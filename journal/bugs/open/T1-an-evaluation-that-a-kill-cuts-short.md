# An evaluation that a kill cuts short leaves its weights in the model

Status: open

**Found by** an independent check of `Replica`.

**How it shows.** An evaluation swaps the EMA's weights in, gathers predictions, and swaps the model's own back. So it changes nothing. One rank is killed in it, with max_missing=0, which must leave an undisturbed run's weights. The control has no kill. commit it runs in on_commit record it runs in replica.record(), and asserts that it has gathered every sample shrink a recorded function shrinks the weights on purpose, and then evaluates

**Cause,** from reading: `training.py:195-199` drops the error and restores only modes. `recording.py:89` restores no weights. The spoilt survivor then heals the replacement. Fix: wherever an error is dropped or code is run again, check that the weights are as before. If not, restore them, heal that rank, or fail.

**Test.** `tests/reproducers/pytorch/cut_evaluation_leaves_ema_weights.py`, expected to fail.
