# A body that replayed forward and backward as a CUDA graph trained nothing

Status: open

**How it showed.** The weights moved by 0, with no error.

**Cause.** A replay runs no hook, and writes to the tensors that were the gradients at its capture. `Replica` sets each `grad` to `None` before a body.

**Fix.** Those tensors are watched. If a body writes one and leaves its parameter without a gradient, that is refused before the update, and the error gives the
two lines that make the script right. `Replica` can't take the gradients itself: any clipping after the replay would already have missed them.

**Test.** `gradients_written_to_tensors_from_before_the_loop` in `tests/replica/test_refusals.py`, on the CPU.
`test_a_cuda_graph_of_backward_trains_or_is_refused` in `tests/replica/test_gradients.py` has real graphs. **The fix is written, but not yet run on a GPU.**

**Cost.** Gradients from before the loop stay in memory until the first body has ended.
