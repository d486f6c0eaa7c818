# A heal was no exact copy, so replicas differed in silence

Status: fixed

**How it showed.** After a kill, float32 master weights and NAdam's state had been rounded, a rotary table was uninitialised, and a frozen batch norm trained
again.

**Cause.** `load_state_dict` casts an optimizer's state to the weights' type. A `state_dict` has neither buffers that aren't persistent nor modes.

**Fix.** In 7aff0b9: a heal carries all three exactly, each rank tries one on itself at the start, and the replicas are compared after every heal.

**Test.** `tests/test_one_process.py`; and in `tests/test_replica_habits.py`, `test_a_replacement_takes_the_modes_that_the_script_has_set` and
`test_a_script_sets_up_logs_and_evaluates_while_a_replica_comes_and_goes`.

**Cost.** The trial heals and the comparisons: see [that page](../../design/replica-is-never-silently-wrong.md).

**Attempts to break it.** An independent check found that [a module in `state` got no exact copy](heal-is-no-exact-copy-of-a-second-model.md), which is fixed. It only read the rest.
