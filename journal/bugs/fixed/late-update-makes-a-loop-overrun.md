# A loop that counted by its own state made one iteration too many, if its last `update` was late

Status: fixed

**How it showed.** `while model.steps < 3` caught a `Timeout` from leaving its third block, and ended with four updates and no error.

**Cause.** The loop tested its count while the third update was still due. The next block applied that update, and then entered a fourth iteration.

**Fix.** A block that applies a late update looks at the source of the innermost loop around it (`python/driftsum/_loop_test.py`). If that is a `while`, and the update has changed
the answer of its test, the block enters no attempt. A `with` can't skip its body, so that runs as after an abort: calls raise `Aborted`, and `it.committed` is false. Then the loop tests again.
A real abort would not do, since five ranks that were late could end the job with `TooManyAborts`. The tests of a `while True` are the `if` statements that leave it.
[Other loops remain](late-update-reads-what-no-snapshot-covers.md).

**Test.** `tests/test_late_update_counts.py`, and `test_a_loop_that_counts_by_its_state_makes_no_iteration_past_its_end` in `tests/test_late_updates.py`.

**Cost.** Such a loop runs its body once more if its last update is late, up to its first call. Each block notes the lines of its call stack. Loops on `comm.committed`, `for` loops and `Replica` are as before.

**Attempts to break it.** An independent check broke the first form, which gave up a pass after every late update: [right loops lost a batch, or died](late-update-costs-a-loop-a-pass.md).
That is fixed. The tests of the loops also passed on Python 3.10, 3.12 and 3.13. Threads, notebooks and Gloo inside the body were only thought through.
