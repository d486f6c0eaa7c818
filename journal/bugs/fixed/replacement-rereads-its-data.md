# A replacement read its `DataLoader` from the start, in silence

Status: fixed

**How it showed.** After a kill in iteration 5, one rank trained on the first batches again. And the snippet in the documents gave all shards of a replica the
same batch.

**Cause.** An iterator's place is in no state.

**Fix.** In 7aff0b9: `Batches(loader)[i]` gives the batch of an iteration, a body that reads from a loader or an iterator is refused, and the snippet is
corrected. An iterator that is hidden deep in other objects is still not seen.

**Test.** `test_loaders_go_on_where_they_would_have_been` and `test_a_batch_depends_only_on_the_iteration` in `tests/test_replica_habits.py`, and the cases of
iterators and loaders in `tests/test_replica_refusals.py`.

**Cost.** A loader with no index is read up to its place, which makes a comeback slow.

**Attempts to break it.** An independent check found [five ways in which `Batches` differed after a fault](batches-differ-after-a-fault.md), which are fixed.
`zip` with a `DataLoader`, or with a `cycle` of one, is refused. `zip` with a list or a generator [is not](two-mistakes-go-unseen.md).
