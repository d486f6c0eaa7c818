# `LearningRateMonitor` loses records

Status: fixed

**Found by** an independent check of generated scripts.

**How it shows.** Rank 0 is killed before its logger has flushed. `LearningRateMonitor`'s records are lost.

**Cause,** from reading: `lightning/_fit.py:148` keeps only what passes the logger connector. A direct `logger.log_metrics` is neither kept nor flushed.

**Fix.** Every record that a logger gets during training is flushed at once. The other ranks keep the monitor's records for rank 0, from the commit on.

**Cost, and what is left.** One flush for each direct record.

**Test.** `tests/reproducers/scripts/lightning_rate_monitor_loses_records.py`.
