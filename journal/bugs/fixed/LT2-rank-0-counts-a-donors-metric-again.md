# Rank 0's replacement counted a donor's part of a persistent metric again

**Found by** an independent check of RM3's fix, which brought this case of US6 back.

**How it showed.** Only rank 1 had updated the metric. After a kill of rank 0, 7 rows counted as 12.

**Cause.** Rank 0 kept what the model's load had brought whenever it had no copy of its own.

**Fix.** It does so only if no rank has a copy.

**Test.** `tests/reproducers/scripts/lightning_rank_0_counts_a_donors_metric_again.py`.
