# A scheduler with an attribute `_schedulers` of its own raised `KeyError`

Status: fixed

**How it showed.** An independent check put a scheduler in `state` that keeps a `dict` under that name. The first loop failed as it began. No release had this bug.

**Cause.** [The fix for `ChainedScheduler`](bug-a-chained-scheduler-crashes-the-loop.md) read item 0 of that attribute in any class.

**Fix.** It does so only in a `ChainedScheduler`.

**Test.** `test_a_scheduler_may_keep_a_table_under_the_name_that_a_chain_uses` in `tests/test_replica_rare_lines.py`.

**Cost.** None known.
