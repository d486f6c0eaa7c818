# DDP's reducer ran beside `Replica`'s

**Found by** an independent check of `Replica`.

**How it showed.** A body that set `require_backward_grad_sync` got other weights, or could not be healed.

**Cause.** The flag was cleared once, and only on wrappers in the model.

**Fix.** In a body, each forward of a DDP first clears it. A wrapper of the same parameters that `Replica` was not given is refused there, and so is `replicate()`.

**Test.** `ddp_whose_flag_the_body_sets` and `test_a_second_owner_of_a_gradient_is_refused` in `tests/replica/test_all_gradients.py`, and the reproducer.

**Cost.** A script that accumulates by that flag still gets an error that asks for `no_sync`.
