# After an operation failed on one rank, its later ones were summed with the other ranks' earlier ones

Status: fixed

**How it showed.** The root passed a bad list to an asynchronous `gather`, or a sparse `all_reduce` timed out between its four steps, or a
full GPU had no room for a temporary. Later all-reduces then succeeded with 11 for 20, on both ranks.

**Cause.** The failed operation left its steps unused, and the next one took them.

**Fix.** Such a failure stops the group's line of operations (`Line` in `_work.py`). Later ones, and the communicator's own calls, raise
without making a call, until `rejoin()` or the next iteration. Errors that all ranks get alike don't stop it. Nor does one that made no
call, if `wait()` has raised it before another operation was started.
In an iteration the failure also aborts the attempt, so that ranks which all catch it don't commit without the sum.

**Test.** In `tests/backend/test_torch_order.py`: `test_no_call_follows_an_operation_that_failed_before_making_its_own`,
`test_no_message_follows_a_dropped_one_that_failed` and `test_an_operation_that_times_out_between_its_calls_holds_later_ones_back`. The
check `stops_after_failing_to_stage` in `tests/backend/cuda_checks.py` needs a GPU, and has not run on one yet.
For the abort: `test_a_caught_failure_aborts_its_attempt_unless_the_operation_is_unsupported`.

**Cost.** The group also stops if every rank made the same mistake with later operations under way, since no rank can tell that.

**Attempts to break it.** An independent check started two operations in `on_commit`, of which the first timed out unseen. The second raised without making its call, and no wrong sum came.
