# A rank that skipped `backward()` parted the replicas

**Found by** an independent check of `Replica`.

**How it showed.** The others clipped the average, and it applied the unclipped one. Our test also showed that the job hung if that happened in a body that the checks watch.

**Cause.** It got the averages only after its body, and after the checks' own calls.

**Fix.** It averages before those calls. If [the census](../../design/one-owner-of-the-gradients.md) shows that some replicas got the averages in their bodies and others after, all take the gradients of the first that got them in its body, and its `GradScaler`'s word on unscaling.

**Test.** `a_rank_that_skips_the_rest_of_its_body` in `tests/replica/test_all_gradients.py`, and the reproducer.

**Cost.** A broadcast of the gradients in such an iteration.
