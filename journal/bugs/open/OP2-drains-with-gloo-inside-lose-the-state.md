# With another library inside, confirmed drains lose the state

Status: open

**Found by** an independent check of the operator's tools.

**How it shows.** One host of each of two replicas is drained. Both drains succeed, and commit 1 follows commit 41. With one replica a single drain does it.

**Cause.** Only the leaving host's ranks were counted as leaving, though the rest of their replica ends with them. And a rank of such a broken replica was accepted as an heir.

**Test.** `tests/reproducers/checkpoints/two_drains_with_gloo_inside_lose_the_state.py`, expected to fail.
