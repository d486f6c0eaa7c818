# `model.to(...)` failed for a sharded model once it had a `Replica`

Status: fixed

**How it showed.** An independent check called `model.to(torch.float64)` on an FSDP2 model after training, and got "Couldn't swap" from PyTorch. Without `Replica` that works.

**Cause.** PyTorch converts a sharded parameter by `swap_tensors`, which refuses a tensor that has a weak reference. `Replica` had those, to know which parameters a later `Replica` leaves behind, and which gradients it has applied.

**Fix.** The weak references now lead to a list of the parameters, which their `Replica` keeps alive, and to each gradient's storage.

That alone would be worse than the error. A swapped parameter's hooks no longer run, not even those that are added later, so under tensor parallelism `backward()` would return with the replica's own gradients, and the body would clip those.
So a body that finds a parameter swapped first makes new buckets, and binds the hooks to the new tensor. A swap in the body itself, before the gradients are averaged, raises `ConfigError`. It used to raise "Couldn't swap".

**Test.** `test_a_sharded_model_may_be_converted_after_training`, `test_backward_returns_averages_after_the_model_is_converted` and `test_a_conversion_before_a_bodys_backward_is_refused` in `tests/test_replica_outside_the_model.py`.

**Cost.** Two comparisons for each parameter in each iteration. This has not run on a GPU.

**Attempts to break it.** An independent check trained two replicas of one rank each under FSDP2, HSDP and tensor parallelism, with Adam and clipping. It called `to("cpu")` between loops, in `on_commit`, and before saving and loading a checkpoint, and killed and healed one replica on the way.
The weights were bit for bit those of a run with no conversion and no kill. `tests/checkpoint/test_checkpoints.py`, `tests/backend/test_torch_faults.py` and the tests with TorchTitan passed too, as far as they run without a GPU.
