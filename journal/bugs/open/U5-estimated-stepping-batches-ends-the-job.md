# `estimated_stepping_batches` ends the job

Status: open

**Found by** an independent check of generated scripts.

**How it shows.** `trainer.estimated_stepping_batches`, as in Lightning's own manual, ends a healthy job.

**Cause,** from reading: it calls `fit_loop.setup_data()`, which reduces the loaders' lengths, before `Fit` puts `team.alone()` round that (`lightning/_strategy.py`, `setup`; `_frameworks/team.py:179`).

**Test.** `tests/reproducers/scripts/lightning_estimated_stepping_batches_ends_the_job.py`, expected to fail.
