# A sliding window, or a dense metric, slowed every step

**Found by** an independent check of the fixes to the adapters.

**How it showed.** A window of 10,000 tensors took a step from 14 to 142 ms, and a 32 MB covariance from 140 to over 400 ms. Each rank kept all others' metrics, with no bound.

**Cause.** The fixes of AD3 and K10 sent both whole in each step.

**Fix.** A list that changes otherwise than by growing is copied only up to 1,024 items. A metric is copied up to 256 MiB on all ranks together, which is 64 KiB each for 4,096, and up to 8 MiB on one besides its lists. Its news are sent whole again at twice its share.

**Cost.** A longer window starts again in a replacement (K9), and a larger metric lacks a lost rank's part (K10), both as in 0.1.0.

**Test.** `tests/frameworks/test_attributes.py`.
