# `Replica`'s hooks raced if a model had parameters on two devices

Status: fixed

**How it showed.** With an embedding table on the CPU and the rest on a GPU, one of the first two averages was wrong, and then the job died of `Mismatch`.

**Cause.** Backward has a thread for each device. Two of them could both find the next bucket ready, and send it twice.

**Fix.** The hooks count and send under a lock.

**Test.** `test_a_second_thread_of_backward_sends_no_bucket_again` in `tests/test_replica_gradients.py`, which stages the race on the CPU.
`test_parameters_lie_on_the_cpu_and_on_a_gpu` has real threads of PyTorch's. **That one has not run on a GPU yet.**

**Cost.** None known.

**Attempts to break it.** An independent check read the fix, and found nothing. It had no GPU.
