# A late `update` under `autocast` lacked the casts that its block had cached

Status: fixed

**How it showed.** An independent check put `torch.autocast` around a block whose `update` steps the optimizer and then runs the model. On time that run used the weights from before the step, which `autocast` had cast and cached
in the body. A late `update` used the new weights, with no error. If that result entered the state, the replicas differed. It was so at 64d2354 too.
A late `update` also cached its own casts in spite of `cache_enabled=False`, and could leave them to the next body.

**Cause.** PyTorch drops the cache when the program leaves `autocast`, and has no way to read or fill it. [Setting the mode again](late-update-loses-pytorch-s-modes.md) doesn't bring it back.

**Fix.** Inside `autocast`, the cache is emptied before and after every `update`, on time or late. A late one also gets its block's `cache_enabled`, and its number of open regions, which decides when PyTorch empties the cache.

**Test.** `test_a_late_update_under_autocast_uses_the_same_weights_as_one_on_time` and `test_autocast_caches_the_same_for_a_late_update` in `tests/test_late_update_modes.py`. Nothing was run on a GPU.

**Cost.** Such a script's numbers change, even with no fault: its `update` now runs the model with the new weights. So do those of a script with one `autocast` around its whole loop, whose bodies used to see the first weights for ever.
The weights are cast again after each block.

**Attempts to break it.** An independent check compared blocks, also under `torch.compile`, with plain PyTorch on the CPU. With `autocast` inside the body or around each block the trained weights had the same sum, as they had for `Replica` with it inside.
With one `autocast` around a whole loop or `replica.run`, that sum is now the same too. So it differs from that of plain PyTorch, which keeps the stale casts there. No region was left open, and a script without PyTorch didn't import it.
Two things were only read. A CUDA graph that was captured with cached casts, inside an `autocast` that is still open, would read freed memory after an `update`: capture with `cache_enabled=False`.
And `load` drops no casts, so under such an outer `autocast` the first body after a heal may still use old ones.
