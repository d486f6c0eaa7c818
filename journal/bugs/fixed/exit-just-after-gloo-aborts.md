# With Gloo inside each replica, a rank that had finished could die of SIGABRT as it exited

Status: fixed

**How it showed.** In a run of CI, one rank of `test_a_replica_is_restarted_if_its_ranks_skip_different_calls` printed "terminate called without an active exception" after its last line.
Its launcher took that for a crash, and exited with an error. No sum was wrong.

**Cause.** `Replica` ends each iteration, and `wait_for_all`, with a small call in Gloo. Gloo's thread frees that call's tensor after the call has returned, and needs the GIL to do so. Python ends a thread that
waits for the GIL as the interpreter ends, and in C++ that aborts the process. The failed run left no core, so this is inferred. A script that makes that call with Gloo's threads at the lowest priority, and then exits, died with the same words in 2 runs of 5.

**Fix.** An exit handler waits until Gloo has freed those tensors. That script then passed 12 runs of 12. A script's own calls in Gloo have the same race, which is PyTorch's, and so do those that PyTorch makes for a checkpoint.

**Test.** `tests/test_exit_after_gloo.py`, in which a thread of the test stands in for Gloo's.

**Cost.** The exit waits for a moment, and at most 5 s. At first it didn't wait after a call that failed, which is [fixed too](exit-after-a-failed-gloo-call-aborts.md).

**Attempts to break it.** An independent check ran the script with starved threads 6 more times, and the test 4 times with late ranks. After 2,000 calls the exit waited at most 0.01 s. By reading, it found that
a failed call's traceback held up the exit, and so the news of a crash, by 5 s. That is mended, and has a test.

A second check attacked that mended form, with Gloo's threads starved and an exit right after the call. Without the exit handler 15 processes of 20 died of SIGABRT. With it none of 60 did, also after `check_in_step`, and under hooks for saved tensors.
After `wait_for_all`, no exit of 140 waited over a second, under the profiler, `TORCH_DISTRIBUTED_DEBUG=DETAIL` or an uncaught error too. But [the race after a failed call](exit-after-a-failed-gloo-call-aborts.md) was real.
