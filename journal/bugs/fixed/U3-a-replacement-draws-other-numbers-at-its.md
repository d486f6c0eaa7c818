# A replacement draws other numbers at its epoch's start

Status: fixed

**Found by** an independent check of generated scripts.

**How it shows.** A seeded script draws each epoch's noise for its data in `on_train_epoch_start`. A replacement runs that hook too, but with other generators. So it trains on other data.

**Cause,** from reading: only bodies are seeded (`_frameworks/driver.py`, `begin`), so the hook draws on from the last body's generators, which a replacement lacks (`lightning/_progress.py:56`, `hf.py:260`, `accelerate.py:270`). Fix: seed by the epoch before its start.

**Fix.** The Trainer and Lightning seed the generators by the epoch before its start, as Accelerate did.

**Cost, and what is left.** What those hooks draw changes once.

**Test.** `tests/reproducers/scripts/replacement_draws_otherwise_at_its_epochs_start.py`.
