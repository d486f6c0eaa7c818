# An `irecv` that was posted early timed out unseen, and its message was lost while the `send` succeeded

Status: fixed

**How it showed.** A listener posted its receive more than `timeout` before the message was sent. Gloo delivers that.

**Cause.** A worker waited from the start, and gave up for good.

**Fix.** A message's timeout counts from the program's first wait or poll, or from the end of the iteration.

**Test.** In `tests/backend/test_torch_order.py`: `test_a_receive_may_be_posted_long_before_its_message`.

**Cost.** None known.

**Attempts to break it.** An independent check read the fix and ran its test again, and found nothing. It tried no attack of its own.
A later check posted three receives for longer than the timeout: singly, by `batch_isend_irecv`, with a poll, with `get_future()`, and across barriers. It did the same with sends. Every message arrived, in order.
