# Going back ties the weights to their average

**Found by** an independent check of ordinary scripts.

**How it showed.** An evaluation sets `weight.data = average.data`, and a kill cuts it short. The weights became the average and stayed tied to it. With two replicas the job lost its state.

**Cause.** Going back restored values, into what had become one memory.

**Fix.** A tensor whose address has changed since the copy first gets memory of its own. The same holds where only the weights are put back. To keep the old memory instead would stop a hook from freeing the GPU by `to()`.

**Cost.** None in a healthy run.

**Test.** Its reproducer.
