# A save in a vote spoilt the update

**Found by** an independent check of the promises (PA3).

**How it showed.** `save` packed into the body's buffer during a long vote, and `update` took the weights for the gradient.

**Cause.** The state is whole in a vote, but `save` may share the body's buffers and locks.

**Fix.** With the plain API, a rank saves in a vote only if its host is about to be ended, and then runs no `update`: after a commit it finishes the file and gives its state up. No timeout ends a vote, so any other rank keeps its state by waiting.

**Test.** The reproducers of PA3 in `tests/reproducers/bugs.txt`.

**Cost.** A rank that is killed without notice in an overdue vote has not saved. A save after SIGTERM still deadlocks if the body holds a lock that `save` needs.

**What is left.** By reading, `save` still runs in an overdue call between iterations, which the three APIs' documents don't say. No test shows that, the deadlock, or a commit that follows a save after SIGTERM.
