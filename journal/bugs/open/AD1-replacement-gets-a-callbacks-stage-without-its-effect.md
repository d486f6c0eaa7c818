# A replacement gets a callback's number without the setting that goes with it

Status: open.

**Found by** an independent check of the fixes to the adapters.

**How it shows.** A callback notes a stage's number, and changes a setting outside the state when that changes. A replacement gets the number, and so never makes the change. The weights differ, with no error. 0.1.0 does not have it. A script that makes the setting in every step is right.

**Cause.** K9's fix carries every number that a callback has changed, and can't tell this one from a counter.

**What was tried.** A replacement rehearsed a step with its own values. That caused HK1 to HK4, and was taken out. K9's fix stays, since without it every counter is wrong in silence. See [the design](../../design/a-callbacks-plain-state.md).

**Test.** `tests/reproducers/scripts/replacement_gets_a_callbacks_stage_without_its_effect.py`, expected to fail.
