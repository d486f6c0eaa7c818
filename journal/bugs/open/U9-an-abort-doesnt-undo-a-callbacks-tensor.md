# An abort doesn't undo a callback's tensor

Status: open

**Found by** an independent check of generated scripts.

**How it shows.** A callback clips by a running mean of the gradients' norm, which is in its `state_dict`. It updates that tensor in place before the optimizer's step, and an abort doesn't put it back.

**Cause,** from reading: `lightning/_progress.py:86-90` copies tensors only while gradients accumulate.

**Test.** `tests/reproducers/scripts/lightning_callbacks_tensor_is_not_undone.py`, expected to fail.
