# FSDP1 was accepted, and clipped before averaging

**Found by** an independent check of `Replica`.

**How it showed.** The weights were 0.056 off, and the first kill ended the job.

**Cause.** It runs no parameter's hook, and its `state_dict` communicates.

**Fix.** `Replica` refuses it. The documents only ever offered FSDP2.

**Test.** `test_a_second_owner_of_a_gradient_is_refused` in `tests/replica/test_all_gradients.py`, and the reproducer.

**Cost.** Such a script must move to `fully_shard`.
