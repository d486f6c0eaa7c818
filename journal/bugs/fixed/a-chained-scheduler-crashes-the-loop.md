# `Replica` raised `AttributeError` for a `ChainedScheduler`

Status: fixed

**How it showed.** An independent check put PyTorch's `ChainedScheduler` in `state`. The first loop failed as it began.

**Cause.** [The check for a scheduler that the script steps too](scheduler-stepped-outside-the-body.md) read `last_epoch`, which that class lacks.

**Fix.** It reads the count of the chain's first scheduler. One with no count at all is not checked.

**Test.** `test_a_chained_scheduler_is_stepped_and_healed_like_any_other` in `tests/test_replica_rare_lines.py`.

**Cost.** None known.

**Attempts to break it.** An independent check ran a chain that holds a `SequentialLR` through a replacement, a save and a load, and got plain PyTorch's rate. A script's own class with an attribute `_schedulers` crashed, which [is fixed](a-schedulers-own-table-is-taken-for-a-chain.md).
