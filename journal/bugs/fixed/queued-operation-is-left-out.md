# An operation that was queued behind a sparse sum could be left out, and later calls were then paired wrongly

Status: fixed

**How it showed.** In [the check of every promise](../../checking/promise-check.md), `backend` with seed 12: after a pause, one rank's sum met the others' next one, and all four reported success.

**Cause.** A sparse sum makes several calls, and had timed out between them. An asynchronous operation behind it raised `Timeout`, and was not made. Since that was the
group's last operation, the group went on, so that the program could make the call again. But after any other `Timeout` a call stays bound, and this program went on to the next.

**Fix.** Only a call that the program starts after it has heard of the sparse sum's timeout can be made again. One that was queued earlier stops the group until `rejoin()`.

**Test.** `test_an_operation_that_was_queued_behind_such_a_one_is_never_left_out_in_silence`, in `tests/backend/test_torch_order.py`.

**Cost.** Such an operation can't be waited for again, as one behind a dense sum can.

**Attempts to break it.** An independent check reran seed 12, which passed, and found two gaps: a future of the sparse sum counted as news of its timeout, and the communicator's own calls
were not covered. Both are closed (`test_no_call_is_left_out_in_silence_behind_a_pause_that_no_wait_has_told_of`). A program that has heard of that timeout, is told that its next call
"was not made", and still leaves that call out, pairs its later calls wrongly, as with any call that it skips. If that call was asynchronous, it [now stops the group](skipped-operation-shifts-later-calls.md).
