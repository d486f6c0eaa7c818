# A heal put GPU state on the CPU, or into new tensors that a CUDA graph didn't use

Status: open

**How it showed.** After one kill, a learning rate that was a CUDA tensor came back on the CPU, and 424 of 2,128 weights differed between replicas. With the
optimizer's step in a CUDA graph, both replicas ended as all NaN, with exit code 0.

**Cause.** A heal didn't carry a tensor's device, which 7aff0b9 mended. And `load_state_dict` gives an optimizer new tensors, while a graph, or a script that
sets the rate through its own tensor, keeps the old. The trial heal of 7aff0b9 did that in a healthy run too.

**Fix.** An optimizer is loaded into the tensors that it has, wherever they fit. State for a GPU goes to the model's, and a heal first waits for that GPU's
streams. An abort also puts back a rate that the body has changed in place.

**Test.** `test_a_heal_fills_the_tensors_that_the_optimizer_has` in `tests/replica/test_unsaved_state.py`, on the CPU, and on a GPU with a graph. **The fix is written, but not yet run on a GPU.**

**Cost.** One more copy of the optimizer's state in each heal.

**Attempts to break it.** On the CPU, an independent check gave two groups one tensor as their rate, with different schedules, and that held. But
an optimizer whose state was a view with gaps of a larger tensor still got new tensors, also from the trial heal of a healthy run, and then trained
wrongly in silence. Such views are now filled too: `test_a_heal_fills_an_optimizer_s_views_of_a_larger_tensor`. An expanded tensor is kept only if its
values are the donor's already. The code for GPUs was only read.
