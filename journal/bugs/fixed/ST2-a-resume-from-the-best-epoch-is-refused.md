# A resume from the best epoch's save was refused

**Found by** an independent check of the fixes to `Replica`.

**How it showed.** A script stepped a `StepLR`, and saved if its loss was the best. Its resume got `ConfigError`, though it changed nothing after the save.

**Cause.** The check of [S4](../open/S4-a-resume-repeats-or-skips-the-lines.md) compared what the replayed lines change with what they had changed before the save. But the replay begins from the saved state, so its scheduler crossed a boundary that the first run had not.

**Fix.** The check is left out if the save has a changed part of `state` (`_replica/resuming.py`). To excuse only the optimizer's settings would still refuse an `else` that counts bad epochs.

**Cost.** S4 stays open for those scripts.

**Test.** Its reproducer.
