# An average in a helper object takes a repeated step twice

**Found by** an independent check of the fixes to the adapters.

**How it shows.** The checkpoint's two hooks save the average. Rank 0 is killed after the optimizer's step, and all ranks' averages are wrong.

**Cause.** The undo doesn't look into an object that has no `state_dict`.

**Fix.** The undo also notes the attributes of helpers: objects of the script's own classes, and a library's that hold tensors. Calling the hooks in each step would be exact, but is [AD2](../open/AD2-lightning-save-hook-runs-in-every-step.md).

**Cost.** Those attributes are copied before each step.

**Test.** `tests/reproducers/scripts/lightning_undo_misses_a_helpers_average.py`.
