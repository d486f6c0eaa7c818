# A repeated `on_train_epoch_end` logged a wrong mean

**Found by** an independent check of the fixes to the adapters. 0.1.0 raised `Incomplete`.

**How it showed.** The module collects its losses in a list. A kill in that hook repeated it, and the replacement's list had one batch of eight.

**Cause.** A replacement's list began empty. A kill in the middle of the epoch gave a wrong mean too, also in 0.1.0.

**Fix.** Every rank has a copy of every other's lists, so a replacement gets its own rank's back: see `lists.py`. If a list that keeps changing has no copy, a loss in that hook makes its figures void, even if rank 0's loss repeats the step.
A replacement's first hooks of an epoch also read a void figure as NaN. They now raise, as the others' do.

**Cost.** See [the design](../../design/a-callbacks-plain-state.md).

**Test.** `tests/reproducers/scripts/lightning_repeated_epoch_end_sees_one_batch.py` and `tests/frameworks/test_attributes.py`.
