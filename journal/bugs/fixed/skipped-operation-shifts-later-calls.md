# After an asynchronous operation timed out without being made, the next one took its step

Status: fixed

**How it showed.** Under PyTorch, `Work.wait()` raised a `Timeout` that had no `handle`, since the GPU had not computed the inputs, or since a sparse sum
before it had timed out between its calls. The script went on, as it can after any other `Timeout`. Its next sum then met the other rank's previous one, and both succeeded.

**Cause.** The group let the next operation have the unused step, in case that was the same call again. It can't tell a call that is made again from the next one.

**Fix.** Such a timeout of an asynchronous operation stops the group. To make the call again, call `rejoin()` first.

A synchronous call that raises with no `handle` was not made, and the script must make it again, as with [the library's own](../../../docs/reference/errors.md#a-call-that-is-still-bound).
One that leaves it out has made one call fewer than the other ranks.

**Test.** `test_no_call_takes_the_step_of_an_asynchronous_one_that_timed_out_unmade` in `tests/backend/test_torch_order.py`, with a stand-in for CUDA's event.

**Cost.** That `rejoin()`.

**Attempts to break it.** Read only. An independent check found nothing.
A later check let a dense, a sparse and another dense asynchronous sum time out on one rank, and made two more sums on both. Each call gave its own sum or raised.
