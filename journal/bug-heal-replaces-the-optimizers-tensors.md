# A heal put GPU state on the CPU, or into new tensors that a CUDA graph didn't use

Status: open

**How it showed.** After one kill, a learning rate that was a CUDA tensor came back on the CPU, and 424 of 2,128 weights differed between replicas. With the
optimizer's step in a CUDA graph, both replicas ended as all NaN, with exit code 0.

**Cause.** A heal didn't carry a tensor's device, which 7aff0b9 mended. And `load_state_dict` gives an optimizer new tensors, while a graph, or a script that
sets the rate through its own tensor, keeps the old. The trial heal of 7aff0b9 did that in a healthy run too.

**Fix.** An optimizer is loaded into the tensors that it has, wherever they fit. State for a GPU goes to the model's, and a heal first waits for that GPU's
streams. An abort also puts back a rate that the body has changed in place.

**Test.** `test_a_heal_fills_the_tensors_that_the_optimizer_has` in `tests/test_replica_leftovers.py`, on the CPU, and on a GPU with a graph. **It has not run
on a GPU yet.**

**Cost.** One more copy of the optimizer's state in each heal.
