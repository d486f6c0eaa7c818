# `Replica` moved parameters that had no gradient, and `backward()` could return before the average

Status: fixed

**How it showed.** With no fault, weight decay and momentum moved a layer that had been frozen (by 0.14 against one process), an idle expert, and all weights in
a skipped batch. And if all trained parameters were inside reentrant checkpoints and one was unused, `backward()` returned with no gradients: clipping saw a
norm of 0 and did nothing. 7aff0b9 refused that script, with a wrong reason.

**Cause.** A parameter with no gradient contributed zeros, and got the average of those back. The end of a backward was noticed only through a parameter's hook,
and the outermost backward had none.

**Fix.** Each bucket carries a flag for each parameter, which says whether any replica had a gradient. That is from 7aff0b9, where the zeros were still visible
until the update. Now the gradient is `None` when `backward()` returns. An inner backward hooks the outer one's node, so the average is always made at the end
of the outermost.

**Test.** `test_all_parameters_are_inside_reentrant_checkpoints_and_one_is_unused` in `tests/test_replica_gradients.py`, and the cases *refrozen* and
*sometimes* of `tests/test_one_process.py`.

**Cost.** Two elements more for each parameter. A rank that lacks a gradient reads the flags, which on a GPU waits for its stream.

**Attempts to break it.** An independent check killed a rank in a job with an unused layer, a sparse embedding that only one replica used, and clipping in the
body. The weights were an undisturbed run's.
