# With a seed for each rank, a copy of the prepared model differs by rank

Status: open for a copy that the first training step doesn't call. Any other is refused.

**Found by** an independent check of the frameworks.

**How it shows.** The ranks build different weights, and copy the model after `prepare`. The weights ended 0.17 from Gloo's. Seed all ranks alike until the model is built.

**Cause.** Rank 0's weights are spread as training begins, and not in `prepare`.

**What is fixed.** The first training step refuses frozen modules that differ, if the initial weights did. That costs one digest of the model.

**What was tried.** `prepare` left a mark on the model that noted each `deepcopy`, and the first step refused a copy that still had the rank's own initial weights. That refused the reproducer.
But it missed a copy by `load_state_dict`, which ended 0.16 from Gloo's. And it refused a script that only fills its copy after training, whose result is Gloo's today. So it was taken out.

**Why the rest is open.** None of these was built:

- To spread in `prepare` leaves a replacement with a copy of its own, unless the job keeps the initial weights for good. So the script would fail only after a fault.
- To refuse at a later comparison ends a job in the middle of its training, and misses a run of under 200 steps.
- To refuse all ranks that build different weights breaks every script without a seed, and nearly all of those make no copy.

**Test.** `tests/reproducers/frameworks/copy_that_is_used_late_differs_by_rank.py`, expected to fail. `copy_of_the_prepared_model_differs_by_rank.py` shows the refusal.
