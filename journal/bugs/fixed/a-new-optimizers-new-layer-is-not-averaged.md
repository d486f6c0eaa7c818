# A new layer with a new optimizer of its own trained apart in each replica, with no error

Status: fixed

**How it showed.** An independent check replaced a layer between two loops, and made a new optimizer for it, which the script's `update` stepped. The two replicas ended with different weights.

**Cause.** [The check for new layers](a-second-optimizers-new-layer-is-not-averaged.md) sees only the optimizers that `Replica` was given. The check of what `update` trains accepted the layer, since it is in the model.

**Fix.** `ConfigError` follows an `update` that has stepped any optimizer with a parameter that is in the model now, but was not at the first loop.

**Test.** `test_a_new_layer_that_update_steps_with_a_new_optimizer_is_refused` in `tests/test_replica_between_loops.py`.

**Cost.** The error comes after that one update, though before its `on_commit`. A script that averages such a layer's gradients itself is refused too, as it is with an optimizer in `state`.
It doesn't see a step that is compiled or written by hand, nor a layer that is replaced between making the `Replica` and its first loop.

**Attempts to break it.** An independent check ran two replicas, with no faults. Two optimizers, one for each parameter, master weights, `AveragedModel`, and a thawed or reset layer with a new optimizer all trained alike.
A job of one replica was refused, which [is fixed](one-replica-is-refused-a-new-layer.md). Two other right scripts [still are](a-new-layer-that-needs-no-averaging-is-refused.md).
TorchTitan was not run, and a bare `ZeroRedundancyOptimizer` raised PyTorch's error about unconsolidated state, so it tested nothing.
