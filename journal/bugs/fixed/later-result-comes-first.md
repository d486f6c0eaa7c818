# A later operation completed before an earlier one's result was in its tensor

Status: fixed

**How it showed.** After a small blocking all-reduce had returned, an earlier `channels_last` all-reduce, or an `all_gather` into a list,
lacked its result 37 to 40 times of 40.

**Cause.** The library completes calls in order, but each operation then copied its result back on a thread of its own.

**Fix.** An operation succeeds only once the earlier ones of its group have ended.

**Test.** In `tests/backend/test_torch_order.py`: `test_an_earlier_result_is_in_place_when_a_later_operation_completes`.

**Cost.** A small operation waits for the copy of a large one before it.

**Attempts to break it.** An independent check waited for three operations at a time in random order, through timeouts, and found no wrong result. The documents promised too much for an
earlier operation that has *failed*: its `Work` keeps the error, and a later one can succeed.
