# A batch of the script's own class was changed twice

**Found by** an independent check of `Replica`.

**How it showed.** A retry divided its targets by 255 again.

**Cause.** Unknown objects were not copied.

**Fix.** They are copied deeply, with each tensor cloned.

**Test.** `test_a_batch_of_the_scripts_own_class_is_given_again_as_it_was` in `tests/replica/test_places_of_batches.py`, and the reproducer.

**Cost.** That copy in each iteration, with all that the batch refers to.
