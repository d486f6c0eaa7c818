# A batch norm in `state` raised `Diverged`

**Found by** an independent check of `Replica`.

**How it showed.** A healthy job with a momentum encoder ended after one iteration.

**Cause.** Its buffers were compared, but only the model's were shared.

**Fix.** Those of norms and of DDP in `state` are shared too.

**Test.** `test_a_norm_in_state_is_shared_as_the_models_are` in `tests/replica/test_all_gradients.py`, and the reproducer.

**Cost.** Their bytes in each iteration.
