# A pipeline drew other random numbers after a kill

**Found by** an independent check of `Replica`.

**How it showed.** LayerDrop by `random.random()` left the weights 0.067 off.

**Cause.** Stages exchange shapes again after a view change, by a forward pass that drew numbers.

**Fix.** NumPy's and Python's generators, and the stages' extra state, are put back after that pass. Parts of `state` that a stage's forward changes are not.

**Test.** The reproducer.

**Cost.** None.
