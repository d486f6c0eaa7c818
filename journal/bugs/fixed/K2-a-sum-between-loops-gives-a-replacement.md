# A sum between loops gives a replacement its own input

**Found by** an independent check of what the project admitted.

**How it showed.** A sum between two loops returns a replacement's own input, with only a warning. The second loop then trains wrongly. P2, P67, P105.

**When.** One kill, defaults. `dist.all_reduce` between two loops returns a replacement's own input, 101 for 201, with a warning. Other weights, exit 0. The same call before the first loop is refused; this one isn't.

**Cause.** As for K1.

**Fix.** The job records the results of `all_reduce`, `all_gather` and `broadcast` across replicas. See [the design](../../design/replays-and-hooks.md).

**Cost.** Up to 64 MiB in each heal and automatic checkpoint. **What is left:** larger results, calls within a replica and results that differ by rank are still left out, with a warning.

**Test.** Its reproducer, and `tests/replica/test_replays.py`, where the remainder is expected to fail.
