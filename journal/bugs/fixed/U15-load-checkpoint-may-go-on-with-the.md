# `load_checkpoint` may go on with the first epoch's learning rate and frozen layers

**Found by** an independent check of generated scripts.

**How it showed.** Each epoch begins by setting its learning rate, and what is frozen, from its number. No fault. After `load_checkpoint`, the third epoch goes on with the first epoch's rate and frozen layer. With `--control` the checkpoint is from the first epoch.

**Cause,** from reading: `_replica/resuming.py:35-41` copies the state as the first replayed loop opens, after epoch 0's lines, and restores that over the current epoch's. The guide says that later changes are undone, not that the first epoch's stay.

**Fix.** A rate, a mode or a freezing keeps the file's value wherever the replay has arrived at that value. Any other change from right after the load stays, as the guide says. See [the design](../../design/replays-and-hooks.md).

**Cost.** A setting that both an epoch's first lines and its iterations change still gets the first epoch's value.

**Test.** Its reproducer.
