# A resume shuffled an epoch's own loader anew

**Found by** an independent check of the fixes to `Replica`.

**How it showed.** A script that wraps a loader for each epoch, and resumes in the checkpoint's epoch, read one row twice and one never.

**Cause.** T12's fix numbered a loader by how many the process had wrapped.

**Fix.** The count goes back from the next training loop, among loaders whose datasets have one length. A count forwards from the last loop fails if a lasting loader comes before the first epoch's, or if a script wraps the past epochs' loaders and skips their loops. A count of live loaders would depend on the garbage collector.

One case remains: a loader stays in use, a resumed script leaves out the loop that followed its wrapping, and another count of loaders of that length then precedes the next loop.

**Test.** `test_an_epochs_loaders_shuffle_alike_whatever_a_resumed_script_has_left_out` in `tests/replica/test_places_of_batches.py`, and the reproducer.

**Cost.** Two loaders share their seeds again if their lengths differ, or if a training loop lies between their wrappings. In the second case, two of one length shuffle alike. We put an exact resume first.
