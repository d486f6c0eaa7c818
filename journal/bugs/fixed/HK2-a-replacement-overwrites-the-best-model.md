# A replacement overwrote the best model with a worse one

**Found by** an independent check of the fixes to the adapters.

**How it showed.** `training_step` saves whenever its loss is the best so far. A new rank 0 saved at once.

**Cause.** The fix of [AD1](../open/AD1-replacement-gets-a-callbacks-stage-without-its-effect.md) had a replacement rehearse a step with its own first values. That ran the script on a state which the job never had.

**Fix.** The rehearsal is gone, so AD1 is open again. See [the design](../../design/a-callbacks-plain-state.md).

**Test.** `tests/reproducers/scripts/rehearsal_overwrites_the_best_model.py`.
