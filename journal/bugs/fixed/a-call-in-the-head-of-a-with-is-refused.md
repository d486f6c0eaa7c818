# A right script is refused if its call is made by a later item of the `with` that catches the error

Status: fixed

**How it showed.** An independent check wrote `with contextlib.suppress(driftsum.Aborted), Synchronized():` in the first body of `Replica.iterations`, where `Synchronized.__enter__` calls `comm.barrier()`.
It got the `ConfigError` for [a call that nothing catches](own-call-in-a-loop-kills-survivors.md), before any training.

**Cause.** `statements_around` counts a `with` only if the running line is in its body. While a context manager is entered or left, that line is the head.

**Fix.** A `with` whose head is running leaves a doubt too, if an item before its last may catch an error.

**Test.** `test_a_call_in_the_head_of_a_with_may_be_caught_by_an_earlier_item` in `tests/test_replica_own_calls.py`.

**Cost.** An uncaught call in such a head is no longer refused.

**Attempts to break it.** An independent check asked the rule about seven forms of `with`, on one line and on several, as items are made, entered and left. None that catches the error was refused.
A call in the first of two items is let through, although nothing catches it.
That stays, as [one of the doubts](own-call-in-a-loop-kills-survivors.md): items on one line can be told apart only by their bytecode, and a mistake there would refuse a right script.
