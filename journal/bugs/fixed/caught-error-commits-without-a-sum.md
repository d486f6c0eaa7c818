# An iteration committed without a sum, if every rank caught the error of a call that was never made

Status: fixed

**How it showed.** Two ranks had no room to copy a gradient, and their bodies caught the `MemoryError`. The iteration committed, and the
replicas ended at 2.0 and 4.0 where 3.0 is right. A caught `InvalidArgument` did the same.

**Cause.** Only the agent's answers aborted an attempt. A call that failed earlier left no trace.

**Fix.** Every error of `Session::submit` in a body aborts the attempt. So does every failure of the checks that Python and C make before
it.

**Test.** `tests/test_failed_calls.py`, and `test_a_call_with_a_bad_argument_aborts_its_attempt` in `tests/test_c.py`.

**Cost.** A body that catches such an error and makes the call in another way now loses that attempt, as the documents always said. If it
does so every time, the job ends in `TooManyAborts`, with the cause. Each Python call passes through one more function.

**Attempts to break it.** An independent check caught 13 more kinds of bad argument inside a block, in tags, roots, sizes, types and
outputs. None of those attempts committed.
