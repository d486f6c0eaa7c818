# With PyTorch 2.11, DDP's buckets don't come from shared memory

Status: open

**How it showed.** `test_buffers_are_shared[none]` failed on 2.16 with 2.11's limit imitated. An independent check saw the same on 2.11 itself. With that one assertion taken out, the rest passed on both, so the gradients are right.
But [the guide](../../../docs/guide/pytorch.md#shared-memory-and-overlap) says that the agent reads DDP's buckets where they are.

**Cause.** DDP's C++ gets its buckets from a `Backend`, and 2.11 allows none to be written in Python. It never called our process group's `supports_tensor_alloc`. So the buckets are ordinary tensors, which each call copies.

**Fix.** None has been tried. It would take C++ that links against PyTorch. Use 2.16.

**Test.** `test_ddps_buckets_are_shared_though_pytorch_has_no_backends_in_python` in `tests/backend/test_torch_memory.py` is expected to fail.

**Cost.** One more copy of each bucket. Its time was not measured.
