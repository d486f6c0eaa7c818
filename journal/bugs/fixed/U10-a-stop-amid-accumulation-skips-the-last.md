# A stop amid accumulation skips the last validation and its checkpoint

Status: fixed

**Found by** an independent check of generated scripts.

**How it shows.** `should_stop` is set while gradients accumulate, as `max_time` does. No fault. Plain Lightning then validates, and saves the best model. The port does neither.

**Cause,** from reading: `lightning/_fit.py`: `_should_validate` puts it off to a step that never comes, and `_finish_epoch` commits without making it.

**Fix.** If the loop is about to stop, the open body commits without a step, and the validation runs at once.

**Cost, and what is left.** None.

**Test.** `tests/reproducers/scripts/lightning_stop_amid_accumulation_skips_the_validation.py`.
