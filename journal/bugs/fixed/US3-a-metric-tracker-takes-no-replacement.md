# With a `MetricTracker`, no replacement could join

**Found by** an independent check of ordinary scripts. d2df974d has it too.

**How it showed.** Each ended with `Mismatch`, and the survivor waited on.

**Cause.** `increment` adds a module in each epoch, and a replacement has run only one epoch's start.
Once it could join, a second cause showed. It lacked the earlier epochs' cached values, so it gathered for one epoch while the others gathered for another, and the figures were wrong.

**Fix.** A heal carries each tracker's length, and an abort undoes it. A heal also carries the values that `compute` has cached, for any metric.

**Cost.** Those values are in the state.

**Test.** `tests/reproducers/scripts/lightning_metric_tracker_takes_no_replacement.py`.
