# A new layer in an optimizer in `state` trained apart in each replica, with no error

Status: fixed

**How it showed.** An independent check replaced a layer between two loops, and gave its parameters to a second optimizer. The two replicas ended with different weights, and no comparison saw it.
The same in the first optimizer, but in a body or in `on_commit`, still gave a bare `KeyError` at the next comparison.

**Cause.** `Replica` averages and compares the parameters that it was made with. [The check for others](a-replaced-layer-gives-a-key-error.md) looked only at the first optimizer, and only as a loop began.

**Fix.** It also looks at the optimizers in `state`, before every attempt and after every body. So `ConfigError` comes before any update. An optimizer that is hidden in another object is not seen.

**Test.** `test_a_new_layer_never_trains_with_gradients_that_are_not_averaged` in `tests/test_replica_between_loops.py`.

**Cost.** Two passes over the optimizers' lists of parameters in each iteration.

**Attempts to break it.** Read only, by an independent check, which found nothing.
A later check ran two replicas. An appended layer and `weight_norm` were refused, and pruning trained alike. A layer with a new optimizer of its own trained apart, which [is fixed](a-new-optimizers-new-layer-is-not-averaged.md).
