# An epoch's first lines run again after a fault

Status: fixed

**Found by** an independent check of generated scripts.

**How it shows.** Each epoch begins by resetting the optimizer's momentum, and the job is pre-empted in mid-epoch. It resumes from `DRIFTSUM_CHECKPOINTS`, and resets the loaded momentum again, in silence.

**Cause,** from reading: `_frameworks/driver.py:194`: `run_in_vain` puts back neither weights nor the optimizer's tensors. F14 inferred this; its proposed fix (copy the parameters that the optimizer lacks) doesn't cover it. Fix: load the heal again after those lines.

**Fix.** A rank that is healed into an epoch whose first lines it has yet to run copies the state, and loads it again at its first batch.

**Cost, and what is left.** One copy of the state in host memory, for that time.

**Test.** `tests/reproducers/scripts/accelerate_preemption_repeats_an_epochs_first_lines.py`, `tests/reproducers/scripts/accelerate_replacement_repeats_an_epochs_first_lines.py`.
