# Replacing a layer between loops gave a bare `KeyError`

Status: fixed

**How it showed.** A script replaced a layer, and put its parameters into the optimizer in place of the old ones. The next comparison of the replicas raised `KeyError` with a number.

**Cause.** `Replica` knows the parameters that it was made with, and checked only how many the optimizer has.

**Fix.** Each loop begins by checking that they are the same, and otherwise raises `ConfigError`. A new layer that no optimizer gets is not refused: it stays untrained, as in plain PyTorch.

**Test.** `test_a_layer_that_is_replaced_in_the_optimizer_too_is_refused` in `tests/test_replica_between_loops.py`.

**Cost.** None known.

**Attempts to break it.** An independent check made a new `Replica` after the replacement, which trained rightly. It found that [a second optimizer, and a replacement inside a loop](a-second-optimizers-new-layer-is-not-averaged.md), were not checked.
