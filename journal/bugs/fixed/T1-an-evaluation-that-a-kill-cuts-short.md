# An evaluation that a kill cuts short leaves its weights in the model

**Found by** an independent check of `Replica`.

**How it showed.** An evaluation swaps the EMA's weights in, gathers predictions, and swaps the model's own back. So it changes nothing. One rank is killed in it, with max_missing=0, which must leave an undisturbed run's weights. The control has no kill. commit it runs in on_commit record it runs in replica.record(), and asserts that it has gathered every sample shrink a recorded function shrinks the weights on purpose, and then evaluates

**Cause,** from reading: `training.py:195-199` drops the error and restores only modes. `recording.py:89` restores no weights. The spoilt survivor then heals the replacement.

**Fix.** The iteration is made again from a copy (`_replica/going_back.py`), and `record` puts the weights back. With `max_missing` or shards, `on_commit` has its weights put back if a replica was out as it began, or an earlier one has written to them. See [the design](../../design/replays-and-hooks.md).

**Cost.** Those copies. **What is left:** with `max_missing`, shards or no restarts, a fault in the first such evaluation, or in one that writes through `.data`.

**Test.** Its reproducer, and `tests/replica/test_going_back.py`.
