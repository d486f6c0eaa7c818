# An average in a helper object takes a repeated step twice

Status: open.

**Found by** an independent check of the fixes to the adapters.

**How it shows.** The checkpoint's two hooks save the average. Rank 0 is killed after the optimizer's step, and all ranks' averages are wrong.

**Cause.** The undo doesn't look into an object that has no `state_dict`.

**Test.** `tests/reproducers/scripts/lightning_undo_misses_a_helpers_average.py`, expected to fail.
