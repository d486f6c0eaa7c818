# Lightning forgot its best figure so far

**Found by** an independent check of the replays.

**How it showed.** A `MaxMetric` is updated in `on_validation_end`, and a rank is killed in the next step. The best figure was 8 for 9, with a warning. 0.1.0 has it too.

**Cause.** A heal reset a metric that had changed since the last training step's commit.

**Fix.** The ranks share their metrics after the hooks too: see [K10](../open/K10-a-metric-lacks-a-lost-ranks-part.md). That costs one small exchange in each step.

**Test.** `tests/reproducers/scripts/lightning_forgets_its_best_figure_so_far.py`.
