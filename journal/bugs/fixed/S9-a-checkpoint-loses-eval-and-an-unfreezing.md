# `save_checkpoint` lost `eval()` and an unfreezing

**Found by** an independent check of the checkpoints.

**How it showed.** A reference model in `state` resumed with dropout on, and a layer that `on_commit` had unfrozen stayed frozen.

**Cause.** Only the model's modules were described, and `requires_grad` was noted at the last update.

**Fix.** The modules in `state` are on the same list as the model's, so their modes, unsaved buffers and attributes are saved. `requires_grad` is read at the save. `training` is still that of the last update, since scripts save between `eval()` and `train()`.

**Test.** `test_a_load_brings_an_unfreezing_and_all_of_a_module_in_state` in `tests/checkpoint/test_whole_states.py`, and the reproducer.

**Cost.** The format is now 2. A sample of format 1 is loaded by `test_formats.py`.
