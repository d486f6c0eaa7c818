# An object that a batch only named was a copy in a retry

**Found by** an independent check of the fixes to `Replica`.

**How it showed.** After a kill, `batch["task"] == main` was false on the survivors.

**Cause.** T4's fix copied every unknown object deeply.

**Fix.** An object that is still as it was read is given again itself. Only a changed one is replaced by its copy. To copy just what holds a tensor would fail for a task with class weights, and for a sample with a list of tokens.

**Test.** `test_an_object_that_a_batch_only_names_is_given_again_itself` in `tests/replica/test_places_of_batches.py`, and the reproducer.

**Cost.** A comparison of such objects in a retry. Under an adapter, that and one more copy of each batch in every step.
