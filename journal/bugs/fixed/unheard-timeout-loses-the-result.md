# An asynchronous call whose timeout nobody saw never got its sum

Status: fixed

**How it showed.** Later calls of its group succeeded, while its array still held the input.

**Cause.** A call that had timed out kept its answer until somebody waited again, even if nobody knew of the timeout.

**Fix.** A call records what its caller has been told. If that is nothing, it stays in flight, and its answer is delivered in order.

**Test.** The tests named `test_a_call_whose_timeout_nobody_saw_...` in `tests/test_late_results.py`.

**Cost.** None known.

**Attempts to break it.** An independent check ran the original case again, which is now right. It tried nothing new.
A second one closed or aborted with such a call in flight, and then waited. Neither gave a success without the sum, or a changed input.
