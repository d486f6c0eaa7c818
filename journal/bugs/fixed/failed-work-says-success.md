# A `Work` that had failed said `is_success()`

Status: fixed

**How it showed.** A loop that polled `is_completed()` saw success, with 1 or 11 in its tensor where the sum was 111.

**Cause.** PyTorch wraps our `Work` in C++, and never calls a Python `is_success` or `exception`.

**Fix.** `is_completed()`, which it does call, raises the error.

**Test.** In `tests/backend/test_torch_order.py`: `test_polling_a_failed_operation_raises`.

**Cost.** Gloo's `is_completed()` returns True there, so a script that polls must expect the error in another place.

**Attempts to break it.** An independent check polled from three threads while operations timed out and went on. No poll said yes before the result was in place.
