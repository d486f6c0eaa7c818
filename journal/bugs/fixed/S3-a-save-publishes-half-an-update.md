# A save after Ctrl-C published half an update

**Found by** an independent check of the checkpoints.

**How it showed.** A script saved in `finally`. Its iteration 11 had parameters with 11 and with 12 updates, and replaced the last good checkpoint.

**Cause.** A rank whose `update` had raised counted as crashed for heals, but not for saves.

**Fix.** `Position.changing_state` marks the state as torn from the start of each update, undo and load until its end. Both kinds of save go through `Attempts.as_committed`, which refuses a torn state, and such a rank joins no attempt until it has loaded one. `save_checkpoint` warns and returns false, since an error would hide the script's own. We did not hold signals back during an update: swapping Python's handlers in each step would remove any that a native library has installed, and does nothing for other errors.

**Test.** `test_half_an_update_is_never_saved` in `tests/checkpoint/test_whole_states.py`, and the reproducer.

**Cost.** If every replica is interrupted in its update, the job has only its previous checkpoint.
