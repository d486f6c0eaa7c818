# A replacement got other batches if an evaluation shared the sampler's generator

Status: fixed

**How it showed.** An independent check gave one `torch.Generator` to a `RandomSampler` and to a loader that it evaluated with in the middle of an epoch. With `replacement=True`, or with more samples than the dataset has,
a process that began at a later iteration got other batches than one that had read them all. Nothing said so.

**Cause.** `Batches` seeds that generator as an epoch begins. But those samplers draw all through the epoch, and each pass over the other loader takes a number from it too.

**Fix.** If something else has moved the generator, the sampler draws from where it had left it, and the other user's place is put back afterwards. Otherwise the batches are as they were.

**Test.** `test_an_evaluation_that_shares_the_samplers_generator_leaves_the_batches_alone` in `tests/test_replica_data.py`.

**Cost.** Two copies of the generator's state, of 5 kB, for each batch. Within an epoch the two users may get some of the same random bits. It covers only a plain `DataLoader` over an indexed dataset.

**Attempts to break it.** An independent check read seven samplers (random, with replacement, weighted, subset, distributed, and two on the global generator), with and without workers.
Each gave the same batches as without the fix, from a later start, and with draws in between. Two `Batches` on one generator were right from a later start too. It took some 12 µs for each batch.
