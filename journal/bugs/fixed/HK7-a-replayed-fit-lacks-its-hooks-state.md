# A replayed `fit` lacks what the checkpoint's hooks keep

**Found by** an independent check of the fixes to the adapters.

**How it shows.** A second `fit` trains on the labels of the first's average. After a kill there the weights differ.

**Cause.** The final state is kept without the script's hooks.

**Fix.** If the hooks have added tensors at their trial, as training began, they run for the final state too. To raise instead would have ended every replacement in a second `fit`, even for hooks that keep nothing.

**Cost.** A hook that adds tensors and also writes a file writes that once more: see [AD2](../open/AD2-lightning-save-hook-runs-in-every-step.md). A hook that adds its first tensors only later is still left out.

**Test.** `tests/reproducers/scripts/lightning_replayed_fit_lacks_its_hooks_state.py`.
