# After a `Timeout` in PyTorch's backend, waiting again reported success and left the tensor as it was

Status: fixed

**How it showed.** `error.handle.wait()` returned, and a transposed tensor, or the list of an `all_gather`, held 1 for 11. Every CUDA tensor
took that path.

**Cause.** The handle was the library's, and filled a temporary. The copy back, the reordering and the check for missing ranks had ended
with the error.

**Fix.** An operation whose wait runs out no longer unwinds. Its thread pauses (`_task.py`), and the error's handle, or `Work.wait()`, lets
it go on from there. That serves operations of several steps too. If nobody has heard of the timeout, the operation goes on by itself before
a later one succeeds. An output that was resized meanwhile is refused.

**Test.** In `tests/backend/test_torch_order.py`: `test_a_timed_out_operation_can_be_waited_for_again_and_later_ones_follow`,
`test_a_timeout_that_nobody_heard_of_loses_no_result` and `test_an_output_that_is_freed_after_a_timeout_is_never_written`. The check
`resumes_after_a_timeout` in `tests/backend/cuda_checks.py` needs a GPU, and has not run on one yet.

**Cost.** A paused operation keeps its thread and its tensors until it is waited for, or until `rejoin()`, the next iteration or closing. A
wait that begins after an unseen timeout may take a whole timeout more.

**Attempts to break it.** An independent check ran 900 sums with a timeout of 5 ms and random delays in each of three ways: with three threads waiting on each `Work`,
with waits, futures and polls mixed, and under a storm of SIGINT. All results were right. It raced `abort()` and `rejoin()` with sixteen waiting threads, and `rejoin()`
[broke it](given-up-operation-stays-bound.md). In `on_commit`, waiting on the handle of a `Timeout` gave the right sums. A script that skipped a call there instead got
`Mismatch` or `Timeout` in each later `on_commit`, and no wrong sum.
