# A replacement read other batches

**Found by** an independent check of `Replica`.

**How it showed.** With epochs of different lengths, or a stream that shuffles with `random`, the batches after a kill differed.

**Cause.** Seeking divided by `len(loader)`, and a read seeded only PyTorch.

**Fix.** Each read has all three generators seeded by its place. Unless all samplers are PyTorch's own, seeking goes through the earlier epochs' indices.

**Test.** `test_a_replacement_finds_every_batch_wherever_it_begins` in `tests/replica/test_places_of_batches.py`, and the reproducer.

**Cost.** Seeding in each read, and a pass over those indices in a replacement. Transforms without workers draw other numbers than before.
