# A call that waits between iterations may save weights that were only swapped in

At first: a save in a vote spoilt the update.

**Found by** an independent check of the promises (PA3).

**How it showed.** `save` packed into the body's buffer during a long vote, and `update` took the weights for the gradient.

**Cause.** The state is whole in a vote, but `save` may share the body's buffers and locks.

**Fix.** With the plain API, a rank saves in a vote only if its host is about to be ended, and then runs no `update`: after a commit it finishes the file and gives its state up. No timeout ends a vote, so any other rank keeps its state by waiting.

**Test.** The reproducers of PA3 in `tests/reproducers/bugs.txt`.

**Cost.** A rank that is killed without notice in an overdue vote has not saved. A save after SIGTERM still deadlocks if the body holds a lock that `save` needs.

**What was left.** On the plain API, `save` ran in a call between iterations that outlasts `timeout`, or that a silent host holds up after SIGTERM. A program that has swapped other weights in resumes from those: `copies/call_in_an_evaluation_saves_swapped_weights.py`. d2df974d saved nothing there.

That program breaks the rule that only `update` and `load` change the state, and makes the same calls as one that keeps it: see [the design](../../design/which-state-is-saved.md). To fail the call instead, as `Replica` does, would lose the state of a program that keeps the rule and doesn't catch the error. A save in a vote is now rare, and [can't split a checkpoint](../../design/saving-in-a-vote.md).

**Tried.** A build that fails the call, and saves at the next entry, passed the reproducer. A program that keeps the rule and doesn't catch the error then resumed from 0 of 20 commits. To save that one as its error ends it would bring the bug back for one that swaps and doesn't catch: both make the same calls, and end in the same way.

**Second fix.** That build's rule after all: `save` never runs in a call between iterations. After SIGTERM, a call that a silent host holds up raises `Incomplete`, and the rank saves at its next entry. A program that doesn't catch the error resumes from its last checkpoint, with right results. See [the decision](../../design/which-state-is-saved.md).
