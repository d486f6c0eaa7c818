# An `on_save_checkpoint` that adds tensors and writes files runs once more, at the end of `fit`

Status: open. Most of it is fixed.

**Found by** an independent check of the fixes to the adapters.

**How it showed.** The hook writes a file that `on_load_checkpoint` reads. The checkpoint was of step 5, and that file of step 8.

**Cause.** U1's fix called the hook to note what an abort must undo, and the end of `fit` called it to keep the final state. 0.1.0 called it before each validation, for an undo too.

**Fix.** An undo calls no such hook. It notes the attributes of each object that has both hooks: see `attributes.py`. The final state is kept without the script's hooks, so a replay of the lines after that `fit` replaces no file.
The hook now runs for a checkpoint, for a heal, and once as training begins, to refuse a state that no heal could carry.

**Cost.** Those attributes are copied before each step.

**What is left.** A hook that adds tensors to the checkpoint runs for the final state, so a file that it also writes may be of a later step than the last checkpoint. Without that call a replayed `fit` lacks the tensors, and the weights are wrong ([HK7](../fixed/HK7-a-replayed-fit-lacks-its-hooks-state.md)). `tests/reproducers/scripts/lightning_save_hook_with_tensors_runs_at_the_end.py` is expected to fail.

**What was tried.** We ran that last call with `old_files.py` sparing the files that exist. The side file then stayed at step 5, unless the hook opened it itself.
But a replayed `fit` read that older file in `on_load_checkpoint`, and the next `fit` ended with other weights, in silence. So we took it out. `lightning_replayed_fit_reads_its_hooks_file.py` shows that, and passes without it.
One file can't hold both the last checkpoint's state and the final one. A copy in memory would be only on the rank that writes, which may be the one that is lost. A name with the step in it is right in both cases.

**Test.** `tests/reproducers/scripts/lightning_save_hook_runs_in_every_step.py` and `tests/frameworks/test_attributes.py`.
