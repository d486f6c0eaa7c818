# After `model.to()`, one kill ended the job

**Found by** an independent check of `Replica`.

**How it showed.** All replicas raised `Diverged`.

**Cause.** The heal cast the job's weights to the replacement's type.

**Fix.** [That of a resume](S13-a-resumed-model-loses-its-type.md).

**Test.** `test_a_load_and_a_heal_repeat_a_conversion` in `tests/checkpoint/test_whole_states.py`, and the reproducer.

**Cost.** One more `state_dict()` in each heal.
