# A replacement kept a finished warm-up's setting

**Found by** an independent check of the fixes to the adapters.

**How it showed.** After one kill, a rank trained with the warm-up's label smoothing for ever. The weights differed, with no error.

**Cause.** The fix of [AD1](../open/AD1-replacement-gets-a-callbacks-stage-without-its-effect.md) had a replacement rehearse a step with its own first values. That ran the script on a state which the job never had.

**Fix.** The rehearsal is gone, so AD1 is open again. See [the design](../../design/a-callbacks-plain-state.md).

**Test.** `tests/reproducers/scripts/rehearsal_leaves_a_warm_ups_setting.py`.
