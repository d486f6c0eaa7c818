# An operation that `rejoin()` gave up just as it timed out raised `Timeout` for ever

Status: fixed

**How it showed.** Threads that waited again after each `Timeout`, while another called `rejoin()`, never ended.

**Cause.** The pause's `Timeout` and the final `Closed` went to one outcome from two threads, and the first stayed.

**Fix.** An operation that ends from a pause always gets a new outcome.

**Test.** In `tests/backend/test_torch_order.py`: `test_an_operation_that_is_given_up_as_it_times_out_does_not_stay_bound`.

**Cost.** None known.

**Attempts to break it.** An independent check only read the fix, and found nothing.
