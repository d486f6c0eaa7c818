# After all ranks have left a `Replica`'s loop early, a collective raises `Aborted`

Status: fixed

**Fixed** by [deciding at the `break`](../../design/a-kill-at-a-break.md). The commit is made there, and not in a later call. The tests are in `tests/replica/test_after_a_break.py`.

**How it showed.** An independent check ran random scripts of several loops. In one, all ranks stopped early by `break`, and then called `dist.all_reduce`. Every rank got `Aborted`, with no fault at all.
The documents allow such a `break`, and say that collectives work between and after loops (P105).

**Cause.** `break` aborts the attempt, and a call between iterations can only follow a commit.

**Fix.** In part. After `break`, a rank's first call of `torch.distributed` commits an empty iteration first. Ranks that make no such call hear of it in the comparison, and join it from their next loop or from `wait_for_all`. A `break` itself waits for nothing.
It stays open after an exception. That may be one rank's own, and a `barrier` in its `finally` would then hold up the job until `timeout`, where it now fails at once. Nothing is done for a call in a group of one, or on another thread. If only some ranks make a call, and the others end their script, the call gets `TooManyMissing` unless `max_missing` allows for that. After a new `Replica` has been made, a collective fails as before until its first commit. `wait_for_all` commits an empty iteration in all these cases.

**Test.** `tests/test_replica_calls_after_a_break.py`, in which `test_a_collective_works_after_an_error_has_ended_the_loop_on_all_ranks` is expected to fail.

**Cost.** That first call waits for all ranks, even if it is asynchronous, and compares the replicas. If one rank alone breaks and makes a call, the job gets `Timeout`, where that rank got `Aborted`.

**Attempts to break it.** An independent check broke out in iterations 3, 15, 16 and 17: at the top of the body, with one rank late, and after an `all_reduce`. It did so with a plain model, with DDP, and with Gloo inside replicas. With AdamW and a scheduler, the weights, the rate, `replica.iteration` and the calls of `on_commit` were those of a loop that ends by its count. Checkpoints from before and after the collective resumed with the bits of one process. Four hosts left 119 loops in a row, each by an agreed `break`.
Faults did break it: [a rank that came back around the collective stalled the job](a-rank-that-returns-after-a-break-stalls-the-job.md), which is still so for a replacement, and [a donor failed in an FSDP2 pass](a-heal-after-a-break-reshards-in-a-pass.md), which is fixed. The empty iteration stays, since without it these scripts fail even with no fault.
