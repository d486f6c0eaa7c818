# An abort didn't undo a change to `optimizer.state`

**Found by** an independent check of generated scripts.

**How it showed.** A body damped the momentum, and did so twice when it was repeated.

**Cause.** The undo left that state out, since it is too large to copy for every body.

**Fix.** It is copied to host memory when a body first asks for `optimizer.state`. A refusal would have come only in the first iteration that writes, as late as ReLoRA's first reset, and ended a healthy job there.

A script may also write through a reference that it took before the body. So each table or tensor to which anything else refers is copied before the body: the counts of references to the object and to its storage say which. A tensor's version would show a write only afterwards, and not one through `.data` or NumPy. PyTorch's copy-on-write moves the tensor that is written, from under a CUDA graph.

**Test.** The reproducer, `test_an_abort_undoes_a_change_through_a_kept_part_of_the_optimizers_state`, `test_an_abort_undoes_a_change_to_the_optimizers_state` and `test_a_save_in_a_body_lacks_its_change_to_the_optimizers_state`.

**Cost.** That copy, in each body that asks, even only to read, and in every body for the parts that the script keeps, as in a loaded `state_dict` on the CPU. The graph of a compiled `optimizer.step` keeps them all, so that pays about 0.2 s for 1 GB in each iteration. `on_commit` reads it for nothing.
