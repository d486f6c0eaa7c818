# `SyncBatchNorm` killed every survivor at the first fault

Status: open

**How it showed.** With `max_missing=1`, its `all_gather` raised `Incomplete` on all ranks, and then came `StateLost`. 7aff0b9 refused such a model in its first
iteration, and with `partial_sums=True` would have counted one replica's statistics twice.

**Cause.** Its two collectives span the replicas, and were treated as any of the script's.

**Fix.** They are made among the replicas that are present. An absent rank's statistics are zeros, which PyTorch takes for an empty batch, so the norm is
exactly that of the others' rows.

**Test.** `test_sync_batch_norm_on_a_gpu_normalises_over_the_replicas_that_are_present` in `tests/replica/test_gradients.py`. **The fix is written, but not yet run on a GPU.**
`test_the_calls_that_pytorch_makes_only_with_a_gpu_survive_a_fault` in `tests/replica/test_unsaved_state.py` imitates the calls on the CPU.

**Cost.** A `SUM` or a gather across replicas in a body looks at the stack, to see who is calling.
