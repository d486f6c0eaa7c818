# A save during an evaluation left layers frozen for good

**Found by** an independent check of the fixes to `Replica`.

**How it showed.** The resumed encoder never trained again.

**Cause.** S9's fix read `requires_grad` at the save, and `training` at the last update.

**Fix.** While any module has gone to `eval()` since the last update, what trained then is saved as trained. To read all flags at the last update would lose each lasting change that `on_commit` makes before its save.

A save can't know what the script will do next, so this stays a guess. It is wrong for a passing freeze without `eval()`, a passing thaw, and a lasting freeze that `on_commit` saves under `eval()`. [A later fix](CN5-a-save-forgets-a-lasting-freeze.md) corrects it as the script goes back to training.

**Test.** The reproducer.

**Cost.** A pass over the parameters' flags in each update.
