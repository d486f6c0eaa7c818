# A computed tensor inside an object in `state` ended a healthy run

Status: fixed

**How it showed.** A part of `state` kept `model.weight.norm()` in a `SimpleNamespace`. The next iteration raised PyTorch's `RuntimeError` about `deepcopy`.

**Cause.** [The earlier fix](computed-tensor-in-state-ends-the-run.md) looked for such tensors only in plain containers.

**Fix.** A `TorchFunctionMode` meets each tensor that `deepcopy` reaches, and copies a computed one without its graph. A heal still takes a `SimpleNamespace` only if the script has passed that class to `torch.serialization.add_safe_globals`.

**Test.** `test_state_may_hold_a_computed_tensor_inside_another_object` in `tests/test_replica_rare_lines.py`.

**Cost.** One more Python call for each tensor in `state`, in every attempt.

**Attempts to break it.** An independent check read the fix and ran its tests, and found nothing. It wrote no script against it.
A later check called the copy directly, with one computed tensor in two places, one in a `deque` in an object, and views, a sparse tensor and a lazy layer's state beside them. Nothing raised, and what was shared stayed so.
