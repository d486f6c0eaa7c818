# A save in a body held half an iteration

**Found by** an independent check of the checkpoints.

**How it showed.** After a resume, an iterator in `state` had skipped a batch, and a batch norm had counted one twice.

**Cause.** The save wrote what the body had changed so far, under the number of the last update.

**Fix.** `Attempts` owns the open body's `Undo`, and `Undo.as_before` hides the body for the length of a save. The parts of `state` come from its copies and are not loaded, since `load_state_dict` between forward and backward would make autograd raise.

**Test.** `test_a_save_in_a_body_holds_none_of_it_and_does_not_disturb_it` in `tests/checkpoint/test_whole_states.py`, and the reproducer.

**Cost.** A copy of the buffers in such a save.
