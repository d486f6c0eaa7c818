# A change that only some bodies make was made twice after an abort, in silence

Status: fixed

**How it showed.** An independent check had a body add 1 to a counter in `state`, or to a weight, in iteration 2 alone, and killed a rank there. The survivor had added 2.
All survivors would, so no comparison sees it. An average of the weights that begins after a warm-up is such a change.

**Cause.** `Replica` learnt from the first body which parts of `state` to put back, and checked only that body for changes to the weights.

**Fix.** All of `state` is copied before every body. The weights are checked in each body that follows an abort too: if it changes them, it raises `ConfigError`.
A change that does nothing the second time, such as a clamp, passes.

**Test.** The first three tests of `tests/test_replica_rare_lines.py`.

**Cost.** Time and memory for one copy of `state` in every iteration, which matters if that holds a second model. A replacement's first body already needed that room.
A script that changes a weight in a later body is refused only at a fault, and not in a healthy run.

**Attempts to break it.** An independent check killed a rank with these in `state`: a compiled module, an `AveragedModel`, one with a spectral norm, and one that grows a table under `inference_mode`. All passed.
It found that [unsaved buffers and modes were not put back](abort-leaves-a-second-models-buffers.md), and that [a computed tensor could not be copied](computed-tensor-in-state-ends-the-run.md).
By reading, a clamp passes only if the aborted body has reached it. If `break` or an error came first, the next body is the first to change the weight, and is refused.
