# A replacement ran the lines between two `Replica`s on NaN

**Found by** an independent check of the fixes to `Replica`.

**How it showed.** A sample from the first model raised in every replacement of rank 0.

**Cause.** T2's fix marks weights that no heal has filled, and a donor left out those that the next model has too.

**Fix.** While the job waits for the first replica, the donor sends those as well. A model that the donor has dropped, resized or converted gets its loop's final state: see T21.

Real weights would have made T2's change that is applied twice more common. So the replacement notes which earlier tensors its script has changed since the heal, and takes the donor's for each new tensor that equals one, before or after. That misses a tensor that is computed from a changed one, and a copy whose original is then set to fixed values.

**Test.** `test_a_change_between_two_replicas_reaches_a_copy_once` in `tests/replica/test_initial_weights.py`, and the reproducer.

**Cost.** Until a later `Replica` has spread its weights, a heal or an automatic checkpoint holds the inherited ones twice.
