# With a batch sampler that is its own iterator, a replacement began the epoch again

**Found by** an independent check of `Batches` (US10). d2df974d was right.

**How it showed.** After one kill the replacement read the epoch's first rows, with no error.

**Cause.** `Batches` skipped the indices that were past, and then went on with `yield from`, which starts such a sampler again.

**Fix.** [US9's](US9-several-loaders-repeat-their-first-batch.md).

**Test.** `tests/reproducers/replicas/sampler_that_is_its_own_iterator_begins_again.py`.
