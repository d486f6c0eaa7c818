# A scheduler with an attribute `_schedulers` of its own raised `KeyError`

Status: fixed

**How it showed.** An independent check put a scheduler in `state` that keeps a `dict` under that name. The first loop failed as it began. No release had this bug.

**Cause.** [The fix for `ChainedScheduler`](a-chained-scheduler-crashes-the-loop.md) read item 0 of that attribute in any class.

**Fix.** It does so only in a `ChainedScheduler`.

**Test.** `test_a_scheduler_may_keep_a_table_under_the_name_that_a_chain_uses` in `tests/test_replica_rare_lines.py`.

**Cost.** None known.

**Attempts to break it.** An independent check only read it. The count serves only to refuse a scheduler's step in the wrong place, so the fix can't refuse a right script. That mistake goes unseen in a script's own chain that has no `last_epoch`.
