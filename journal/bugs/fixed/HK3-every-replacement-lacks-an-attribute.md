# Every replacement crashed for lack of an attribute

**Found by** an independent check of the fixes to the adapters.

**How it showed.** Every fourth step sets an attribute that all steps read. Each new process got `AttributeError`.

**Cause.** The fix of [AD1](../open/AD1-replacement-gets-a-callbacks-stage-without-its-effect.md) had a replacement rehearse a step with its own first values. That ran the script on a state which the job never had.

**Fix.** The rehearsal is gone, so AD1 is open again. See [the design](../../design/a-callbacks-plain-state.md).

**Test.** `tests/reproducers/scripts/rehearsal_lacks_an_attribute.py`.
