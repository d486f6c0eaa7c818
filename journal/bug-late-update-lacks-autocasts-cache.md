# A late `update` under `autocast` lacks the casts that its block had cached

Status: open

**How it showed.** An independent check put `torch.autocast` around a block whose `update` steps the optimizer and then runs the model. On time that run uses the weights from before the step, which `autocast` had cast and cached
in the body. A late `update` used the new weights, with no error. If that result enters the state, the replicas differ. It was so at 64d2354 too.

**Cause.** PyTorch drops the cache when the program leaves `autocast`, and has no way to read or fill it. [Setting the mode again](bug-late-update-loses-pytorch-s-modes.md) doesn't bring it back.

**Fix.** None was built. To refuse every late `update` under `autocast` would cost right loops their state. Enter `autocast` inside the block, or pass `cache_enabled=False`.

**Test.** `test_a_late_update_uses_the_weights_that_autocast_had_cached` in `tests/test_late_update_modes.py` is expected to fail.

**Cost.** None.
