# `SpikeDetection` was refused where nothing heals

**Found by** an independent check of the fixes to the adapters.

**How it showed.** A script that 0.1.0 trained got `ConfigError`.

**Cause.** [Its refusal](spike-detection-loses-the-state.md) was wider than its bug.

**Fix.** It is refused only with restarts, `max_missing` or `DRIFTSUM_CHECKPOINTS`, or when the job has resumed.

**Test.** `tests/frameworks/test_options.py`.
