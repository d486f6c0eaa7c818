# `record` before the first loop saw random weights

**Found by** an independent check of `Replica`.

**How it showed.** The baseline was 0.534 for 0.

**Cause.** Only a training body spread the first replica's weights.

**Fix.** At iteration 0 `record` waits for that replica, and spreads them too.

**Test.** `test_a_record_before_training_sees_the_first_replicas_weights` in `tests/replica/test_initial_weights.py`, and the reproducer.

**Cost.** A broadcast of the model in each such call.
