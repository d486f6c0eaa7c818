# A pipeline on Gloo drew other random numbers after a kill

**Found by** an independent check of the connectors.

**How it showed.** [T6](T6-a-pipeline-draws-other-numbers.md)'s script ended 0.029 off with Gloo within the replicas.

**Cause.** Only an exchange of shapes that we had forced was hidden. A replica with another library is restarted as a whole, so none was forced.

**Fix.** Every exchange under `Replica` leaves no trace, also the one that PyTorch makes between `eval` and `step`.

**Test.** The reproducer.

**Cost.** Such a pipeline draws other numbers than before, in the iterations that have an exchange.
