# A kill of rank 0 leaves the best model unsaved

**Found by** an independent check of the frameworks' adapters.

**How it showed.** Rank 0 is killed during an epoch's evaluation. That epoch's accelerator.save() then writes nothing. All ranks call it, and the best figure is registered for checkpointing, as the guide asks. So the job records the epoch as its best, and exits with 0, while best.pt holds an earlier epoch's weights.

**Cause,** from reading: `accelerate.py` doesn't override `save`. Inferred: so for `save_pretrained`, and any `if is_main_process:` or `rank_zero_only` save in the loop.

**Fix.** As for T22: the step is made again with rank 0's replacement. See [the design](../../design/replays-and-hooks.md).

With `max_missing`, or after a `break` from the loader, the step can't be made again. There the first rank that is present writes for `accelerator.save`, once rank 0 is known to be out.

**Cost.** As for T22. **What is left:** [a save that only rank 0 can make](../open/F2-a-save-that-only-rank-0-makes-may-be-missed.md).

**Test.** Its two reproducers.
