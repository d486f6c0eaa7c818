# An evaluation that a kill cuts short leaves its weights in the model

**Found by** an independent check of `Replica`.

**How it showed.** An evaluation swaps the EMA's weights in, gathers predictions, and swaps the model's own back. So it changes nothing. One rank is killed in it, with max_missing=0, which must leave an undisturbed run's weights. The control has no kill. commit it runs in on_commit record it runs in replica.record(), and asserts that it has gathered every sample shrink a recorded function shrinks the weights on purpose, and then evaluates

**Cause,** from reading: `training.py:195-199` drops the error and restores only modes. `recording.py:89` restores no weights. The spoilt survivor then heals the replacement.

**Fix.** The iteration is made again from a copy (`_replica/going_back.py`), and `record` puts the weights back. Wherever a rank can't go back at once, it copies its weights before every `on_commit`, and puts them back if that is cut short. See [the design](../../design/replays-and-hooks.md).

A first fix copied them only once a hook had been seen to write to them. It missed the first evaluation, and every one that writes through `.data`.

**Cost.** Those copies, 0.2 s for 1 GB on a rank. They have not run on a GPU.

**Tests.** Its reproducer, and `test_the_first_evaluation_that_is_cut_short_leaves_no_weights` in `tests/replica/test_going_back.py`.
