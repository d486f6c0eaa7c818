# A new layer is refused even if `Replica` need not average its gradients

Status: fixed

**Fixed** by [the contract](../../design/a-contract-in-place-of-guesses.md), which makes it the rule: no heal could carry a new layer, so it needs a new `Replica`.

**How it showed.** An independent check replaced a layer between two loops of two replicas, had `update` step a new optimizer for it, and averaged its gradients in the body. It got `ConfigError`.
Without the refusal, both replicas end with the same weights. A new layer that is in such an optimizer and never gets a gradient is refused too, unless it is frozen.

**Cause.** [The refusal](a-new-optimizers-new-layer-is-not-averaged.md) sees which parameters are in the optimizers that `update` steps, but not where their gradients came from.

**Why it is open.** No fix was tried. One would have to compare those gradients across replicas before each update. The refusal stays, because without it a script that doesn't average them trains apart in silence, which is worse.
Make a new `Replica` after replacing a layer.

**Test.** `test_a_script_may_average_a_new_layers_gradients_itself` in `tests/test_replica_between_loops.py` is expected to fail.
