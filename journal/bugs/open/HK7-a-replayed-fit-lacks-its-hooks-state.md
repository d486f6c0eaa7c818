# A replayed `fit` lacks what the checkpoint's hooks keep

Status: open.

**Found by** an independent check of the fixes to the adapters.

**How it shows.** A second `fit` trains on the labels of the first's average. After a kill there the weights differ.

**Cause.** The final state is kept without the script's hooks.

**Test.** `tests/reproducers/scripts/lightning_replayed_fit_lacks_its_hooks_state.py`, expected to fail.
