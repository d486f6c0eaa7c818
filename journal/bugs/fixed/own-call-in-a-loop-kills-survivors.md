# In the body of `Replica.iterations`, an uncaught `Aborted` from a call of the library's own ends every survivor

Status: fixed

**Fixed** by [deciding at the `break`](../../design/a-kill-at-a-break.md). The survivors still fail, but pass their state on first, so where ranks are restarted the job goes on. The test is in `tests/replica/test_breaks_and_kills.py`.

**How it showed.** With `Replica(comm=...)`, a script averaged its loss by `comm.all_reduce`. At the first kill that raised `Aborted` on all other ranks, out of
the loop.

**Cause.** The library's calls raise after an abort, and Python doesn't let a generator catch an error of its loop's body.

**Fix.** Under `Replica.run` the error is dropped, since 7aff0b9. For the loop no complete one is possible. An aborted call has no sum, so it can't return (P2, P5). It can't wait
for ever (P6). So it raises, and Python gives the error to the script.

The plain form of the mistake is now refused before any training, with a `ConfigError` that names the remedies (`python/driftsum/torch/_uncaught_calls.py`). That takes a job that may lose a replica,
a call in the first body of its first `Replica`, and source that shows that nothing can catch the error: no `try` on the whole stack, and no `with` but a few known ones, such as `torch.no_grad()`.

What stays open is every script that leaves a doubt, as under a `try` for some other error, or in a notebook. To refuse those would refuse right scripts. So does a call that first comes in a later body, where
a refusal would end a healthy job that has trained. And so does a job with `max_missing=0`, whose script may mean to end at a fault.
Since [a later item's call is let through](a-call-in-the-head-of-a-with-is-refused.md), so is a call in the first of two items of a `with`, although nothing catches it: items on one line can't be told apart by their source.

Three other fixes were built and run, and not kept:

- The call returned a stand-in, with a report that named only this rank. The test below then passed. But a script that catches `Aborted`, and otherwise records the average of the ranks' numbers,
  recorded a 0 on rank 0 beside the true 1 and 0.5, in silence.
- A trace function tried to jump from the error to the loop's head. Python refuses that: "can only jump from a 'line' trace event".
- The two together, on a model of the loop: the call returned a stand-in, and a trace function jumped to the loop's head at its next line, which Python allows. But the rest of the calling line and of
  its function had used the stand-in by then, a `with` in the body was never left, and the jump began the loop again from its first iteration.

**Test.** `tests/test_replica_own_calls.py` for the refusal. `test_a_call_of_the_library_s_own_in_a_body_survives_an_abort` in `tests/test_replica_habits.py` runs under a `try`, and its case *iterations* is expected to fail.

**Cost.** A script with this mistake, which ran for as long as nothing failed, is now refused.

**Attempts to break it.** An independent check got a right script refused, by [a file that was edited after the start](edited-script-is-refused.md), which is fixed. To refuse an uncaught
`all_reduce_async` whose `wait` is caught is right, since the start raises `Aborted` too. The check by itself, without PyTorch, gave the same answers on Python 3.10, 3.12 and 3.13 for
lambdas, comprehensions and a decorator. Notebooks and threads were read only: their stacks hold a `try`, so nothing is refused.
