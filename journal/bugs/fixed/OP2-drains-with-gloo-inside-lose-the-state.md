# With another library inside, confirmed drains lose the state

**Found by** an independent check of the operator's tools.

**How it showed.** One host of each of two replicas is drained. Both drains succeed, and commit 1 follows commit 41. With one replica a single drain does it.

**Cause.** Only the leaving host's ranks were counted as leaving, though the rest of their replica ends with them. And a rank of such a broken replica was accepted as an heir.

**Fix.** As for OP1. Also, a rank is an heir only if all of its replica is current, answers and stays.

**Test.** `tests/reproducers/checkpoints/two_drains_with_gloo_inside_lose_the_state.py`.

**Cost.** Without a folder, such a drain is refused.
