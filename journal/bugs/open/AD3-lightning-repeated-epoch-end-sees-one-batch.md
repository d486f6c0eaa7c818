# A repeated `on_train_epoch_end` logs a wrong mean

Status: open. 0.1.0 does not have it.

**Found by** an independent check of the fixes to the adapters.

**How it shows.** The module collects its losses in a list. A kill in that hook repeats it, and the replacement's list has one batch of eight. 0.1.0 raised `Incomplete`.

**Cause,** from reading: A figure of a repeated hook is no longer void, though a rank has not run the whole epoch.

**Test.** `tests/reproducers/scripts/lightning_repeated_epoch_end_sees_one_batch.py`, expected to fail.
