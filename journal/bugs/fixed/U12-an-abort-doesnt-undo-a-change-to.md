# An abort didn't undo a change to `optimizer.state`

**Found by** an independent check of generated scripts.

**How it showed.** A body damped the momentum, and did so twice when it was repeated.

**Cause.** The undo left that state out, since it is too large to copy for every body.

**Fix.** It is copied to host memory when a body first asks for `optimizer.state`. A refusal would have come only in the first iteration that writes, as late as ReLoRA's first reset, and ended a healthy job there. A write through a reference that the script took before the body is still not seen.

**Test.** The reproducer, `test_an_abort_undoes_a_change_to_the_optimizers_state` and `test_a_save_in_a_body_lacks_its_change_to_the_optimizers_state`.

**Cost.** That copy, in each body that asks, even only to read. `on_commit` reads it for nothing.
