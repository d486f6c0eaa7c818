# `close()` during an exception could raise while it read the program's bytecode

Status: fixed

**How it showed.** The analysis behind `finally: comm.close()` raised `RecursionError` on a nearly full stack, `ValueError` if the code held a very long integer, and `BytesWarning` under `python -bb`. The rank then did not close there.
It also trusted the bytecode of versions of Python that nobody had tried.

**Cause.** It came with [the fix for slow exits](slow-exit-after-a-close-ends-the-job.md), which calls `dis` unguarded.

**Fix.** Any error in the analysis means "not known to be failing", and so does any Python but 3.11 to 3.13. The goodbye then waits the usual half second.

**Test.** `test_code_that_cannot_be_analysed_is_not_bound_to_fail` in `tests/test_slow_exits.py`.

**Cost.** From Python 3.14 on, a slow `finally` [counts as a close](failing-long-after-a-close-ends-the-job.md), as on 3.10. To add a version, raise the limit in `_unwinding.py` and in that test file, and run its tests there.

**Attempts to break it.** A second check read the change, and ran its tests four times on two cores. It found nothing.
