# An abort doesn't undo what `on_save_checkpoint` or a data module saves

Status: fixed

**Found by** an independent check of generated scripts.

**How it shows.** An abort doesn't undo what a module keeps by `on_save_checkpoint`, or a data module's state. Here a count of batches weighs the loss, as in a warm-up. Both are in Lightning's checkpoint.

**Cause,** from reading: `lightning/_progress.py:65`: a training step notes only callbacks, and the survivor then donates the doubled count. Fix: note both in each step.

**Fix.** Each step notes the data module's state, and the attributes of any owner that has both `on_save_checkpoint` and `on_load_checkpoint`. The first fix called those hooks, which caused [AD2](../open/AD2-lightning-save-hook-runs-in-every-step.md).

**Cost, and what is left.** Those attributes are copied before every step.

**Test.** `tests/reproducers/scripts/lightning_saved_counter_counts_an_aborted_step.py`.
