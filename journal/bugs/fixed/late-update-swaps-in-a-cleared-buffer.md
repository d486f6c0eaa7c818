# A late `update` that swaps two buffers left the weights cleared, with no error

Status: fixed

**How it showed.** The loop cleared `sums` before each block, and `update` ended with `weights, sums = sums, weights`. After a timeout, the weights were 0.

**Cause.** [The snapshot](late-update-reads-a-cleared-gradient.md) makes the loop's changes again once `update` has run, in the same arrays. By then the
cleared one was the weights.

**Fix.** If the loop has changed anything that `update` can reach, the rank compares what `save` returns with and without those changes, both before and
after the update. If they now reach a part of the state that they did not reach before, it discards its state and loads another's.

**Test.** `test_the_loops_clearing_never_hits_a_buffer_that_a_late_update_has_swapped_in` in `tests/test_late_updates.py`.

**Cost.** Four calls of `save` for such an update. If all replicas do this, they get `StateLost`. There is no check without `share_state`, or under `Replica`.

**Attempts to break it.** An independent check read the fix and ran its tests, and found nothing beyond the cost above.
A second one had `update` keep the cleared buffer in a list, swap views of it, and wrap it in a tensor. None gave a wrong state.
