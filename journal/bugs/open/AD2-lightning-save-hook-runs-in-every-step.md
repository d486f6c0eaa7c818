# `on_save_checkpoint` runs before every step, and overwrites its own files

Status: open. 0.1.0 does not have it.

**Found by** an independent check of the fixes to the adapters.

**How it shows.** The hook writes a file that `on_load_checkpoint` reads. The checkpoint is of step 5, and that file of step 8.

**Cause,** from reading: U1's fix calls the hook to note what an abort must undo, and the end of `fit` calls it to keep the final state.

**Test.** `tests/reproducers/scripts/lightning_save_hook_runs_in_every_step.py`, expected to fail.
