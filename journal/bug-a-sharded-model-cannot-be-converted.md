# `model.to(...)` fails for a sharded model once it has a `Replica`

Status: open

**How it showed.** An independent check called `model.to(torch.float64)` on an FSDP2 model after training, and got "Couldn't swap" from PyTorch. Without `Replica` that works.

**Cause.** PyTorch converts a sharded parameter by `swap_tensors`, which refuses a tensor that has a weak reference. `Replica` has those, to know which parameters [a later `Replica`](../python/driftsum/torch/_place.py) leaves behind, and which gradients it has applied.

**Fix.** None was tried. The error is loud, and loses nothing. To drop the references alone may be worse: a swapped parameter is a new tensor under the old name, and `Replica`'s hooks were put on the old one. Convert the model before making the `Replica`, or convert the tensors of its `state_dict()`.

**Test.** `test_a_sharded_model_may_be_converted_after_training` in `tests/test_replica_outside_the_model.py`, which is expected to fail.

**Cost.** None.
