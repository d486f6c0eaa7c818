# A batch with a `__getattr__` ended the job

**Found by** an independent check of the fixes to `Replica`.

**How it showed.** `RecursionError` at the first batch.

**Cause.** T4's fix used `deepcopy`, which asks an empty object for `__setstate__`.

**Fix.** A plain object is copied by its attributes and slots. One that refuses a copy in any way is shared.

**Test.** `test_a_changed_object_deep_in_a_batch_is_given_again_as_it_was` in `tests/replica/test_places_of_batches.py`, and the reproducer.

**Cost.** None.
