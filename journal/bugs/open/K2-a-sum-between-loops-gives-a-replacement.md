# A call between loops gives a replacement its own input, if its result is over 64 MiB or differs by rank

Status: open

**Found by** an independent check of what the project admitted.

**How it showed.** A sum between two loops returns a replacement's own input, with only a warning. The second loop then trains wrongly. P2, P67, P105.

**When.** One kill, defaults. `dist.all_reduce` between two loops returns a replacement's own input, 101 for 201, with a warning. Other weights, exit 0. The same call before the first loop is refused; this one isn't.

**Cause.** As for K1.

**Fix so far.** The job records the results of `all_reduce`, `all_gather` and `broadcast` across replicas. See [the design](../../design/replays-and-hooks.md).

**Cost.** Up to 64 MiB in each heal and automatic checkpoint. **What is left:** larger results, calls within a replica and results that differ by rank are still left out, with a warning.

**Why no refusal ends it.** A replacement that raises there can never join, and a resumed job never start. NaN in place of the result would reach the gradients of all replicas.
A healthy run reaches the bound only after many epochs, on all ranks at once, so to raise there loses the job's state. No donor has a result that differs by rank. `record` has none of these limits.

**Test.** Its reproducer, and `tests/replica/test_replays.py`, where the remainder is expected to fail.
