# An asynchronous call read stale bytes from an earlier one's output

**Found by** a study of the path for GPUs, with CPU tensors in their place: 20 of 20 gathers were wrong, with no error.

**How it showed.** An asynchronous `reduce_scatter`, and then an `all_gather` of its output, with no wait between them. That is right under NCCL, which runs a group's calls on one stream. NumPy arrays, shared arrays and CPU tensors were wrong in the same way.

**Cause.** A call takes its input as it is made. The manual said to leave a call's arrays alone, but nothing checked that.

**Fix.** A call waits for any asynchronous call that has yet to write its input (`client/outputs.rs`). That holds across groups, and for C and Rust.
The library sees only copies of staged and strided tensors, so PyTorch's backend keeps the same record for each group (`written.py`). There the later operation is queued, and its caller doesn't block.

**What lost.**

- Refusing the call would depend on whether the earlier one had finished, and so on luck.
- Waiting when two calls only write the same memory would deadlock a program that posts several receives into one scratch array.

**Cost.** A look into a sorted map for each call. A dependent asynchronous call of NumPy's blocks. Two ranks that swap an array by `recv_async` and then `send_async` of it now time out.
Staged or strided tensors are ordered only within a group, as under NCCL. None of this has run on a GPU.

**Test.** `tests/api/test_dependent_calls.py`, and the check `dependent_calls` on CPU tensors and on an imitated GPU.
