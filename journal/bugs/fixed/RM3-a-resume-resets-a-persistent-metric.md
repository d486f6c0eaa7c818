# A resume reset a persistent metric that had no copy

**Found by** an independent check of the repairs to the adapters. The fix of US6 caused it. d2df974d was right on one rank.

**How it showed.** After a pre-emption, a persistent confusion matrix over 8 MiB lacked its earlier rows. So did a persistent metric with lists, of any size, in a checkpoint of d2df974d, which made no copies of lists.

**Cause.** After the model's load every metric in use was reset, also those with no copy to put back.

**Fix.** Rank 0 keeps the persistent states that the model's load has brought, unless it has a copy of its own (`follow_model` in `lightning/_metrics.py`). The others reset them, so a file's part counts once.

**Cost.** If rank 0 is replaced in a running job, such a metric has the donor's part in place of its own, as in d2df974d. That is K10, and has its warning.

**Test.** `tests/reproducers/scripts/lightning_resume_resets_a_large_persistent_metric.py`.
