# A late `update` drew other random numbers than one on time, with no error

Status: fixed

**How it showed.** The block seeded a generator, from which `update` drew its noise. After a timeout, the loop drew from it or seeded it before the update ran.

**Cause.** A generator keeps its state in native memory, which [the snapshot](late-update-reads-a-cleared-gradient.md) neither copied nor checked.

**Fix.** The snapshot now puts back the global generators of Python, NumPy and PyTorch, and each of theirs that `update` can reach.

**Test.** `test_a_late_update_draws_the_numbers_that_it_would_have_drawn_on_time` in `tests/test_late_updates.py`, and
`test_a_late_update_draws_from_pytorch_as_it_would_have_on_time` in `tests/test_replica_late_updates.py`. Nothing was run on a GPU.

**Cost.** None known. If the loop has used a generator, it is left as the loop left it, so the update's numbers may be drawn again.

**Attempts to break it.** An independent check read the fix and ran its tests, and found nothing beyond the cost above.
A second one ran seven ways to draw, late and on time. A pending Gaussian of Python or NumPy, Philox, dropout and a bound method of `random.Random` were right. [One of NumPy's crashed](late-update-fails-on-a-cython-function.md), and [`spawn` was wrong](late-update-spawns-other-seeds.md).
