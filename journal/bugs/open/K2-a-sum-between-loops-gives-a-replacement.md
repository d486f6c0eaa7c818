# A call between loops gives a replacement its own input, if its result is large and old, or differs by rank

Status: open

**Found by** an independent check of what the project admitted.

**How it showed.** A sum between two loops returns a replacement's own input, with only a warning. The second loop then trains wrongly. P2, P67, P105.

**When.** One kill, defaults. `dist.all_reduce` between two loops returns a replacement's own input, 101 for 201, with a warning. Other weights, exit 0. The same call before the first loop is refused; this one isn't.

**Cause.** As for K1.

**Fix so far.** The job records the results of `all_reduce`, `all_gather` and `broadcast` across replicas. See [the design](../../design/replays-and-hooks.md).

Once the record's 64 MiB are used, it also keeps the latest lines that don't fit, up to 256 MiB. So a script that computes its centroids anew after each epoch is right for any number of epochs.

A gather that is left out gives NaN, which a body could spread to every replica's weights. Such a process now raises `ConfigError` in place of voting, if its first bodies end with NaN gradients that the default update would apply. The others keep the state. That is [sure only](../fixed/RC5-a-replacement-is-refused-for-nan-that-it-drops.md) of PyTorch's own optimizers with no hook, so no other is checked.

**Cost.** Up to 320 MiB in each rank, each heal and each automatic checkpoint.

**What is left:** older results beyond the bound, larger ones, calls within a replica, results that differ by rank, and sums from before a resize. They are left out, with a warning.

**What we tried.** Only the replacement is wrong, so it alone should contribute nothing that follows from a made-up result. We built that: NaN for each sum that is left out, with the check above. Two replicas, one kill, no record:

| the script | with its own input | with NaN |
|---|---|---|
| trains towards the sum | wrong | `ConfigError` in each replacement, until the job ends |
| branches on the sum | wrong | wrong, in silence |
| only prints a total over `int(count)` | right | `ValueError` in each replacement, until the job ends |

So it misses some wrong answers, and ends jobs that are right today. We kept only the check.

**Why no refusal ends it.** A replacement that raises at the call can never join, and a resumed job never start.
A healthy run reaches the bound only after many epochs, on all ranks at once, so to raise there loses the job's state. No donor has a result that differs by rank. `record` has none of these limits.

**Test.** Its reproducer, and `tests/replica/test_replays.py`, where the remainder is expected to fail.
