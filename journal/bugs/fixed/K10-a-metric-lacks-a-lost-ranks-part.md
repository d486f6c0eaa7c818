# A metric lacks a lost rank's part

Status: fixed

**Found by** an independent check of what the project admitted.

**How it shows.** The training AUROC keeps lists. After one kill, with `max_missing` at 0, an epoch's figure lacks samples. P3, P200.

**When.** One kill, `max_missing=0`. Training AUROC 0.4655 of 52 samples, for 0.5338 of 64. A warning, exit 0.

**Fix to try.** Share each step's new list items with one neighbour. Else make the figure void, as `self.log` is.

**Fix.** Each step shares the items that a metric's lists have gained, so a replacement gets its rank's lists back.

**Cost, and what is left.** Every rank keeps all ranks' lists until the reset, as `compute` would gather them. **A metric with over 32 KiB besides its lists still lacks the lost part,** with a warning.

**Test.** `tests/reproducers/known/metric_lacks_a_lost_ranks_part.py`.
