# `LearningRateMonitor` loses records

Status: open

**Found by** an independent check of generated scripts.

**How it shows.** Rank 0 is killed before its logger has flushed. `LearningRateMonitor`'s records are lost.

**Cause,** from reading: `lightning/_fit.py:148` keeps only what passes the logger connector. A direct `logger.log_metrics` is neither kept nor flushed.

**Test.** `tests/reproducers/scripts/lightning_rate_monitor_loses_records.py`, expected to fail.
