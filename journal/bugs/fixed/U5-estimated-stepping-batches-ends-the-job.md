# `estimated_stepping_batches` ends the job

Status: fixed

**Found by** an independent check of generated scripts.

**How it shows.** `trainer.estimated_stepping_batches`, as in Lightning's own manual, ends a healthy job.

**Cause,** from reading: it calls `fit_loop.setup_data()`, which reduces the loaders' lengths, before `Fit` puts `team.alone()` round that (`lightning/_strategy.py`, `setup`; `_frameworks/team.py:179`).

**Fix.** `setup_data` makes no call from the strategy's set-up on.

**Cost, and what is left.** None.

**Test.** `tests/reproducers/scripts/lightning_estimated_stepping_batches_ends_the_job.py`.
