# `load_checkpoint` restarts an epoch's rate if every epoch sets the same one, and its iterations change it

Status: open

**Found by** an independent check of generated scripts.

**How it showed.** Each epoch begins by setting its learning rate, and what is frozen, from its number. No fault. After `load_checkpoint`, the third epoch goes on with the first epoch's rate and frozen layer. With `--control` the checkpoint is from the first epoch.

**Cause,** from reading: `_replica/resuming.py:35-41` copies the state as the first replayed loop opens, after epoch 0's lines, and restores that over the current epoch's. The guide says that later changes are undone, not that the first epoch's stay.

**Fix so far.** A rate, a mode or a freezing keeps the file's value wherever the replay has arrived at that value. So does a rate that the replay has changed to what the file's last loop began with. Any other change from right after the load stays, as the guide says. See [the design](../../design/replays-and-hooks.md).

**What is left:** a setting that iterations change, and that every epoch so far has begun with one value. That can't be told from a new rate right after the load, which must stay. A scheduler in `state` is right.

**Tests.** Its reproducer, and `tests/replica/test_resuming.py`, where the remainder is expected to fail.
