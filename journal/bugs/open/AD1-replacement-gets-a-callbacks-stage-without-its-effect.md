# A replacement gets a callback's number without the setting that goes with it

Status: open. The rates of PyTorch's dropouts, and the numbers of its losses, are fixed if those are in the model.

**Found by** an independent check of the fixes to the adapters.

**How it shows.** A callback notes a stage's number, and changes a setting outside the state when that changes. A replacement gets the number, and so never makes the change. The weights differ, with no error. 0.1.0 does not have it. A script that makes the setting in every step is right.

**Cause.** K9's fix carries every number that a callback has changed, and can't tell this one from a counter.

**What was tried.** A replacement rehearsed a step with its own values. That caused HK1 to HK4, and was taken out. K9's fix stays, since without it every counter is wrong in silence. See [the design](../../design/a-callbacks-plain-state.md).

**Fix so far.** A heal carries, and an abort undoes, the numbers of PyTorch's own dropouts and losses in the model, as it does a callback's. Those have no caches, so none of their numbers is a mark.

**Cost.** 2 ms in each step for 100 such modules, under Lightning, or under the Trainer if the script has a callback.

**What is left.** Any other setting: a global, a string, a data set's, or one in a module of the script's own.

**Why no rule ends it.** Take two scripts that both keep `self.stage = step // 4`. One multiplies the rate by 0.9 when that changes, and the other sets a global. The attribute has the same history in both.
The first is right only if a replacement gets the number, since the heal has brought the rate. The second is right only if it doesn't. What tells them apart is the script's code, or its heap.

**Test.** `replacement_gets_a_callbacks_stage_without_its_effect.py` and `replacement_lacks_a_stages_dropout.py` in `tests/reproducers/scripts/` pass. `replacement_lacks_a_stages_global_setting.py` is expected to fail, as is a test in `tests/frameworks/test_attributes.py`.
