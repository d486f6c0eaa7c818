# A save under `eval()` forgot a lasting freeze

**Found by** an independent check of the connectors.

**How it showed.** `on_commit` evaluated, froze a layer and saved. The resumed run trained that layer, and ended 0.049 off.

**Cause.** [Y2](Y2-a-save-in-an-evaluation-freezes-the-model.md)'s fix guesses which modes will last, and no guess is right for every script.

**Fix.** When `on_commit` returns, each writer compares the flags that were in doubt with its guess. If that was wrong it puts a small file into the save's subfolder, which a load applies. To save again would store weights that the script has swapped since. The guess stands if `on_commit` never returns, or has moved or copied the folder by then.

**Test.** The reproducer, and `test_a_load_brings_only_the_modes_that_outlast_on_commit`.

**Cost.** One listing of a folder in each load.
