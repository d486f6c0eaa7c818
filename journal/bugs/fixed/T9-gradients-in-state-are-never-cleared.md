# Gradients of modules in `state` were never cleared

**Found by** an independent check of `Replica`.

**How it showed.** They added up over all iterations.

**Cause.** `Body` knew only the model and the first optimizer.

**Fix.** It has one list of the parameters of the model, and of the modules and optimizers in `state`. It clears and averages all, and takes over any DDP there.

**Test.** `a_second_module_with_its_optimizer` in `tests/replica/test_all_gradients.py`, and the reproducer.

**Cost.** A separate `backward()` for such a module needs `no_sync`, as one for the model does.
