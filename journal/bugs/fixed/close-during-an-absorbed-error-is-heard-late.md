# Peers heard of a close only at the exit if its exception was absorbed unseen

Status: fixed

**How it showed.** A property ran `finally: comm.close()` under an `AttributeError`, which `hasattr` absorbed. The rank then waited for a peer, which got `Timeout`, and not `TooManyMissing`. A callback of `ctypes` did the same.

**Cause.** [The fix for slow exits](slow-exit-after-a-close-ends-the-job.md) waits for the exit with no limit if the bytecode shows nothing that could catch the exception. It doesn't show C code.

**Fix.** Such a close marks the exception, and hears when Python frees it (`when_absorbed` in `python/driftsum/_unwinding.py`). If the program then runs on for half a second with no exception in hand, the rank says its goodbye.
An exception that is on its way out of the program is not freed until the program has ended. [Some cases remain](close-that-seems-to-fail-is-heard-late.md).

**Test.** In `tests/test_slow_exits.py`: the two tests of an error that C code or a callback absorbs, and `test_a_rank_whose_error_is_replaced_by_another_is_still_waited_for`. They were run on Python 3.11 only.

**Cost.** The exception gets an attribute, `_driftsum_mark`. A rank whose exception was absorbed, and which fails over half a second later, has now [left on purpose](failing-long-after-a-close-ends-the-job.md), as after any `except`.

**Attempts to break it.** An independent check had a rank close during an error, and then fail slowly: after `sys.exit(3)` in a called function, by another error, with an `excepthook` that drops the error, a live thread,
a pickled copy, an inner `except`, or a forked child that exits with 0. Its peer waited for it each time. Ranks that exit or fork 0 to 0.55 s after an absorbed error ended cleanly.
With the child's `sys.exit(0)` written in the `finally` itself, the state was lost, as at 64d2354: that looks like [failing long after a close](failing-long-after-a-close-ends-the-job.md).
