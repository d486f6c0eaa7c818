# A blocking retry on a worker thread was summed twice

**Found by** an independent check of the promises (PA5).

**How it showed.** The peer got a sum of two batches.

**Cause.** Off the main thread the backend submits blocking operations asynchronously, so the library could not refuse them.

**Fix.** `Line.check_may_block` refuses them.

**Test.** The reproducers of PA5 in `tests/reproducers/bugs.txt`.

**Cost.** The refusal is a `ConfigError`, also in an iteration.
