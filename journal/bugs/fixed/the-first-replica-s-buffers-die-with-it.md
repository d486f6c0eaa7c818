# If the first replica was lost in iteration 0, the job kept its weights and lost its buffers

Status: fixed

**How it showed.** An independent check gave each replica other values, and killed the first in the body of iteration 0. The rest trained on with its weights and the second replica's buffers, with no error.
A script that reads a pretrained model on the first replica alone lost the statistics of its batch norms in that way.

The same check killed the first replica after it had saved alone and changed a buffer with `persistent=False`. Going back to that checkpoint then kept the changed value.

**Cause.** An abort put the buffers back to before the attempt, and so undid their copying, though the job no longer waited for the first replica.
Nor did it wait for [the copies of the unsaved buffers](a-rollback-to-the-start-keeps-a-buffer.md), which a heal of that replica also overwrote.

**Fix.** The job waits for the first replica until those copies have arrived too, and from then on an abort leaves the buffers as they came. Until then a heal leaves that replica its own copies, and a replacement takes them where it skips the save.

**Test.** `test_the_first_replica_s_buffers_outlive_it_as_its_weights_do` and `test_the_first_replica_may_be_replaced_between_its_early_save_and_training` in `tests/test_replica_first_buffers.py`.

**Cost.** Iteration 0 copies the buffers once more. The time in which the job can't do without its first replica is longer by one or two broadcasts.

**Attempts to break it.** A second reader read the fix and ran its tests under stress, and found nothing. It wrote no script of its own.
A later check gave each replica other weights, statistics and unsaved buffers, and replaced either in iteration 2: the bits were those of an undisturbed run. Its two runs with a kill in iteration 0 ended early, on [another bug](an-abort-makes-a-deleted-buffer-persistent.md).
