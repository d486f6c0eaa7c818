# A replacement trained with the body of a loop that the job had left by `break`

Status: fixed

**How it showed.** An independent check left a first loop by `break`, and killed a rank in a second that had another loss. The replacement ran the first loop's body, and its gradients went into every average, with no error.
If the first loop's count was the greater, the job then waited for `timeout` at the second's end.

**Cause.** A rank knew that the job had left a loop only from the number of updates, which had not reached that loop's count.

**Fix.** The shared state counts how often each loop was left by `break`, by its count and line. A rank that is healed in one of those leaves it, at most that often, unless the job is in it again.
Python closes a generator in the same way after an exception, so `break` is known by the caller's instruction. Whatever isn't known to be one [stays open](a-failed-run-looks-like-a-second-try.md).

**Test.** `test_a_replacement_passes_a_loop_that_the_job_has_left_early` in `tests/test_replica_early_exits.py`.

**Cost.** A replacement passes such a loop as it does a finished one, without running the body. So a flag that the body sets before its `break` belongs in `state`. The state that a heal carries has one more entry.

**Attempts to break it.** A first form counted exceptions too. An independent check broke that with two right scripts, in which one rank goes to another loop after an error of its own. Both pass now, and one is a test.
A third, in which [one rank alone breaks](one-ranks-break-is-taken-for-the-jobs.md), led to a fix in part.
Another check ran the test for `break`, without the rest of `Replica`, on Python 3.10.13, 3.11.7, 3.12.1 and 3.13.0. It tried `break`, `return` and exceptions, inside `with` and `try`, and through `enumerate`, `zip`, `tqdm` and a generator. No exception was taken for a `break`. It missed a `break` only if the progress bar was kept in a variable.
