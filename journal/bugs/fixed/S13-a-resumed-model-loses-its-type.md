# A resumed model lost its type

**Found by** an independent check of the checkpoints.

**How it showed.** After `model.to(float32)` in `on_commit`, both kinds of checkpoint resumed in bfloat16.

**Cause.** Both copied into the script's tensors.

**Fix.** One function, `convert`, repeats the job's `to()`. A heal and the job's own file give each tensor the job's type and memory format. `save_checkpoint` stores only those that have changed since the `Replica` was made, so a script may still load into a type of its choice.

**Test.** `test_a_load_and_a_heal_repeat_a_conversion` in `tests/checkpoint/test_whole_states.py`, and the reproducer.

**Cost.** Such a load needs room for a second copy of the converted tensors.
