# With PyTorch 2.11, the flight recorder wrote no file when an operation timed out

Status: fixed

**How it showed.** `test_a_timeout_does_not_wait_for_the_flight_recorders_stacks` failed there, in a run that was [cut short before it said why](no-checkpoint-on-the-oldest-pytorch.md).

**Cause.** The recorder hooks into a `Backend` under a process group of PyTorch's own. In 2.11 a `Backend` can't be written in Python, so our process group replaces PyTorch's, and the recorder never hears of it.
That was found by reading, and by imitating the limit on 2.16. Which version in between first allows such a `Backend` is not known.

**Fix.** Where PyTorch refuses such a `Backend`, and only there, the group keeps the record itself (`_recorder.py`). It has the last 2,000 operations, and no tensors. A process's first timeout writes them to the same file, in the same format.
The test suite runs this on 2.16, with the limit imitated.

**Test.** In `tests/backend/test_torch_order.py`: `test_the_flight_recorder_writes_its_file_though_pytorch_has_no_backends_in_python`. `test_pytorchs_tool_finds_the_absent_rank_in_the_flight_recorders_files`
expects the same entries from both recorders, and has `torchfrtrace` name the rank that didn't call.

**Cost.** About 30 µs for each operation on such a PyTorch, with a stack of 30 frames. `TORCH_FR_BUFFER_SIZE=0` turns it off. PyTorch's private `_dump_fr_trace` doesn't see this record, and the file has no `pg_status`.
`reduce` and the single-tensor forms are recorded under the names that the profiler has for them.

**Attempts to break it.** An independent check ran the recorder's tests on 2.11 itself. The file was written, with the expected entries, and the test that first showed the bug passed.
But 2.11's own `torchfrtrace` refuses every backend's name except `nccl` and `xccl`, Gloo's too, so the second test fails there in its last step. Read the files with a later PyTorch's tool.
By reading, a file that can't be written is logged, and leaves the `Timeout` as it is.
