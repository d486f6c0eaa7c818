# A late `update` spawned other generators than one on time, with no error

Status: fixed

**How it showed.** An independent check called NumPy's `rng.spawn` both in `update` and in the loop's handler for `Timeout`. The late `update` got the second child in place of the first.

**Cause.** A `SeedSequence` counts its children in native memory, apart from [the generator's state](late-update-draws-other-numbers.md). That count can't be set.

**Fix.** It counts as an iterator that has moved. So if `update` spawns from it too, the rank needs another's state.

**Test.** `test_a_seed_that_both_the_loop_and_the_update_spawn_from_is_noticed` in `tests/test_late_update_inputs.py`.

**Cost.** As with an iterator, a rank whose loop spawns after the timeout, from a seed that `update` can reach, asks that its first attempt be aborted. If both spawn on all replicas and the iteration commits, they get `StateLost`.

**Attempts to break it.** An independent check had both spawn from a `Generator`, its bound `spawn`, its `seed_seq`, a `PCG64` and a `SeedSequence`. All five were noticed. It used the snapshot directly, with no job.
