# A save under `eval()` forgot a lasting freeze

**Found by** an independent check of `Replica` and its checkpoints.

**How it showed.** `on_commit` evaluated, froze a layer and saved. The resumed run trained that layer, and ended 0.049 off.

**Cause.** [Y2](Y2-a-save-in-an-evaluation-freezes-the-model.md)'s fix guesses which modes will last, and no guess is right for every script.

**Fix.** As the script goes back to training, when `on_commit` returns or the next loop begins, each writer compares the flags that were in doubt with its guess. If that was wrong it puts a small file into the save's subfolder, which a load applies. To save again would store weights that the script has swapped since. It follows a folder that the script has renamed. [The guess stands](../open/CN5-a-save-in-eval-forgets-a-freeze.md) if the script never goes back to training.

**Test.** The reproducer, `test_a_load_brings_only_the_modes_that_outlast_on_commit` and `test_a_freeze_counts_if_training_goes_on_with_it`.

**Cost.** One listing of a folder in each load, and a pass over the flags after each `on_commit`.
