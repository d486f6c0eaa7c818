# An abort doesn't undo what `on_save_checkpoint` or a data module saves

Status: fixed

**Found by** an independent check of generated scripts.

**How it shows.** An abort doesn't undo what a module keeps by `on_save_checkpoint`, or a data module's state. Here a count of batches weighs the loss, as in a warm-up. Both are in Lightning's checkpoint.

**Cause,** from reading: `lightning/_progress.py:65`: a training step notes only callbacks, and the survivor then donates the doubled count. Fix: note both in each step.

**Fix.** Each step notes the data module's state, and the whole checkpoint if any owner has both `on_save_checkpoint` and `on_load_checkpoint`.

**Cost, and what is left.** Those hooks then run, and their state is copied, before every step.

**Test.** `tests/reproducers/scripts/lightning_saved_counter_counts_an_aborted_step.py`.
