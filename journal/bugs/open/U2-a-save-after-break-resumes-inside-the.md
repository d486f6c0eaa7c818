# A save after `break` resumes inside the finished epoch

Status: open

**Found by** an independent check of generated scripts.

**How it shows.** Epochs end by `break` after 3 steps, and then save. A resume goes back into the finished epoch. It trains on there, steps the scheduler again, and overwrites that epoch's checkpoint. No fault. With `--control` the loader has just 3 batches, and there is no `break`.

**Cause,** from reading: `accelerate.py:298,317`: `_has_read_epoch` is set only if the loader runs out. A loader that was closed after a commit has ended its epoch too.

**Test.** `tests/reproducers/scripts/accelerate_resumes_inside_an_epoch_that_break_ended.py`, expected to fail.
