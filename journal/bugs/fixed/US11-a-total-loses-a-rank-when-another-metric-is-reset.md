# A lasting metric lost a rank's part when another was reset

**Found by** an independent check of ordinary scripts. d2df974d was right.

**How it showed.** After a kill at an epoch's end, a `SumMetric` counted 120 rows as 80, with a warning.

**Cause.** Since K10's fix the ranks share their metrics after the hooks too. If any had changed there, all of a lost rank's copies were dropped.

**Fix.** Only its copies of the metrics that have changed are dropped.

**Cost.** None to speak of.

**Test.** `tests/reproducers/scripts/lightning_total_loses_a_rank_when_another_metric_is_reset.py`.
