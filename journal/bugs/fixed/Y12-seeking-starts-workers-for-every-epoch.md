# `Batches` started workers for every epoch that it skipped

**Found by** an independent check of the fixes to `Replica`.

**How it showed.** 101 workers and 7 s to reach epoch 100, with a sampler of the script's.

**Cause.** T3's fix opened each epoch in full to count its batches.

**Fix.** It skips the indices first, and starts the loader only if some are left. To count an epoch and then open it would run a sampler twice, which may count its own epochs.

**Test.** The reproducer.

**Cost.** None.
