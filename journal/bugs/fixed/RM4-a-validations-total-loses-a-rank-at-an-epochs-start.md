# A metric that validation updates and never resets loses a rank's part at a kill as an epoch starts

**Found by** an independent check of the repairs to the adapters. d2df974d has it too.

**How it shows.** Three validations of 16 rows are counted as 32, with a warning and exit 0. A `MinMaxMetric` loses its inner metric's part in the same way, and the replacement also its extremes, so the ranks disagree on `max`.

**When.** One kill in `on_train_epoch_start`, after a validation has committed.

**Cause.** Metrics were shared before a training step's commit, but not before a validation's (`commit_and_log` in `lightning/_evaluation.py`). The next exchange follows hooks that can't be repeated, and drops the lost rank's copy as changed.

**Fix.** The ranks share their metrics before a validation's commit too.

**Cost.** One more exchange in each validation of a module that has metrics.

**Test.** `tests/reproducers/scripts/lightning_validation_total_loses_a_rank_at_an_epochs_start.py`.
