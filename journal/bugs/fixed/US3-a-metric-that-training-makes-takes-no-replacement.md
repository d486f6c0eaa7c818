# With a metric that `training_step` makes, no replacement could join

**Found by** an independent check of ordinary scripts.

**How it showed.** Each ended with `Mismatch`, and so did every resume.

**Cause.** A heal matched the modules' modes by position, and a new process has yet to make that metric.

**Fix.** If the numbers of modules differ, modes go by path (`_state/carried.py`). Only torchmetrics' modules may be missing on either side. Any other still raises, now with its name: a replacement that lacked a dropout would train wrongly in silence.

**Cost.** The paths are in each heal. The metric lacks that rank's part until its next reset, which is one more case of [K10](../open/K10-a-metric-lacks-a-lost-ranks-part.md). Make it in `__init__`.

**Test.** `lightning_late_metric_takes_no_replacement.py`. `lightning_late_metric_lacks_a_ranks_part.py` is expected to fail.
