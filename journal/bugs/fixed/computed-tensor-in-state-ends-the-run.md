# A tensor in `state` that autograd had computed ended a healthy run

Status: fixed

**How it showed.** An independent check kept `model.weight.norm()` in `state`, from `on_commit`. The next iteration raised PyTorch's `RuntimeError` about `deepcopy`.

**Cause.** `deepcopy` takes only tensors that are leaves of their graph. Since [all of `state` is copied before every body](abort-leaves-a-rare-change.md), it also meets the parts that only `update` or `on_commit` changes.

**Fix.** Such a tensor is copied without its graph, as in a heal.

**Test.** `test_state_may_hold_a_tensor_that_was_computed_from_the_weights` in `tests/test_replica_rare_lines.py`.

**Cost.** None known.

**Attempts to break it.** A second check put such a tensor in a list, a `deque` and a `defaultdict`, which passed. In a `SimpleNamespace` it still raised, which [is fixed](computed-tensor-inside-an-object-ends-the-run.md).
