# A gradient that the update kept was overwritten

**Found by** an independent check of `Replica`.

**How it showed.** An optimizer that keeps `p.grad` was 0.038 off.

**Cause.** Gradients are views of a bucket, which the next backward filled again.

**Fix.** The views have a storage object of their own. If that is alive as the next body begins, the bucket gets new memory. The count of the bucket's own storage would not do, since the backend holds views too.

**Test.** `an_optimizer_that_keeps_the_last_gradient` in `tests/replica/test_all_gradients.py`, and the reproducer.

**Cost.** A script that keeps one gradient keeps its whole bucket.
