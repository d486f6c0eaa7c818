# An abort doesn't undo a callback's tensor

Status: fixed

**Found by** an independent check of generated scripts.

**How it shows.** A callback clips by a running mean of the gradients' norm, which is in its `state_dict`. It updates that tensor in place before the optimizer's step, and an abort doesn't put it back.

**Cause,** from reading: `lightning/_progress.py:86-90` copies tensors only while gradients accumulate.

**Fix.** Each step takes a deep copy of the callbacks' state.

**Cost, and what is left.** That copy, which for averaged weights is one of the model.

**Test.** `tests/reproducers/scripts/lightning_callbacks_tensor_is_not_undone.py`.
