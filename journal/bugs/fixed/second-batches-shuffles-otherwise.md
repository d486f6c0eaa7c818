# A second `Batches` of one loader shuffled otherwise in a replacement

Status: fixed

**How it showed.** An independent check made `Batches(loader)` twice, as a script does before each of its loops, for a loader with a `generator` of its own. The second gave other batches if the
first had been read. A replacement skips the first loop, so it would get other data than its predecessor, in silence.

**Cause.** The first `Batches` seeds that generator for each epoch, and the second took the last such seed for the script's.

**Fix.** The process remembers which of the script's seeds each epoch's came from.

**Test.** `test_a_loader_that_an_earlier_loop_has_read_is_shuffled_as_a_fresh_one_is` in `tests/test_replica_data.py`.

**Cost.** Two numbers are kept for each epoch.

**Attempts to break it.** Read only. A second check found only that a script's own seed is mistaken if it happens to be one of those of an epoch.
A later check ran seven kinds of loader, with workers or with weighted, subset and distributed samplers. A second `Batches` was right in all, also after the script had read the loader itself. An evaluation in the middle of an epoch was not, which [is fixed](an-evaluation-moves-the-samplers-generator.md).
