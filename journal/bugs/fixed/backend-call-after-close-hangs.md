# A call to PyTorch's backend after an abort, a destroy or a fork never returned

Status: fixed

**How it showed.** After a watchdog's `WORLD.abort()`, with a DDP model from before a new start, in an `atexit` handler, and in a forked
child, a call hung with no timeout. `abort()` could hang too, if another thread was making calls.

**Cause.** The pool counted threads that had ended as idle, and raced with its own closing.

**Fix.** A call raises `Closed` if the communicator is closed or the process is a forked child. The pool has a lock, knows that it is
closed, and never joins its own thread.

**Test.** In `tests/backend/test_torch_order.py`: `test_a_call_after_a_fork_or_an_abort_raises`.

**Cost.** None known.

**Attempts to break it.** An independent check aborted while sixteen threads waited for operations that kept timing out. All got `Closed`.
