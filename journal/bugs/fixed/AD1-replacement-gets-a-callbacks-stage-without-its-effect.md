# A replacement got a callback's number without its effect

**Found by** an independent check of the fixes to the adapters. 0.1.0 did not have it.

**How it showed.** A callback notes a stage's number, and changes a setting when that changes. A replacement got the number, and so never made the change. The weights differed, with no error.

**Cause.** K9's fix carried every number that a callback had changed, and could not tell this one from a counter.

**Fix.** If some training steps have changed a number before their commit and others have not, a replacement first runs a step with its own value, as after the framework's resume. It aborts that step, puts the state back, and makes it again with the job's value. See [the design](../../design/a-callbacks-plain-state.md).

**Cost.** Such a heal costs one more aborted step, and a copy of the state in the replacement.

**Test.** `tests/reproducers/scripts/replacement_gets_a_callbacks_stage_without_its_effect.py` and `tests/frameworks/test_attributes.py`.
