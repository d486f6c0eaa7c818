# `load_checkpoint` may go on with the first epoch's learning rate and frozen layers

Status: open

**Found by** an independent check of generated scripts.

**How it shows.** Each epoch begins by setting its learning rate, and what is frozen, from its number. No fault. After `load_checkpoint`, the third epoch goes on with the first epoch's rate and frozen layer. With `--control` the checkpoint is from the first epoch.

**Cause,** from reading: `_replica/resuming.py:35-41` copies the state as the first replayed loop opens, after epoch 0's lines, and restores that over the current epoch's. The guide says that later changes are undone, not that the first epoch's stay.

**Test.** `tests/reproducers/scripts/resume_trains_with_the_first_epochs_settings.py`, expected to fail.
