# A replacement gets a callback's number without its effect

Status: open. 0.1.0 does not have it.

**Found by** an independent check of the fixes to the adapters.

**How it shows.** A callback notes a stage's number, and changes a setting when that changes. A replacement gets the number, and so never makes the change. The weights differ, with no error.

**Cause,** from reading: K9's fix carries every number that a callback has changed (`Numbers.load`), and can't tell this one from a counter.

**Test.** `tests/reproducers/scripts/replacement_gets_a_callbacks_stage_without_its_effect.py`, expected to fail.
