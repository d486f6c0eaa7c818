# A save after `break` resumes inside the finished epoch

Status: fixed

**Found by** an independent check of generated scripts.

**How it shows.** Epochs end by `break` after 3 steps, and then save. A resume goes back into the finished epoch. It trains on there, steps the scheduler again, and overwrites that epoch's checkpoint. No fault. With `--control` the loader has just 3 batches, and there is no `break`.

**Cause,** from reading: `accelerate.py:298,317`: `_has_read_epoch` is set only if the loader runs out. A loader that was closed after a commit has ended its epoch too.

**Fix.** A `break` may end an epoch, or pause it at a pre-emption, and a save can't tell which. So the place in such a save moves on once the script asks for the next epoch. A save at the batch at which the last epoch ended has that place at once.

**Cost, and what is left.** One more small write. If the job dies between the first such save and the end of that epoch's lines, the save [still resumes inside its epoch](../open/U2-a-job-that-ends-just-after-a-break-and-a-save.md).

**Test.** `tests/reproducers/scripts/accelerate_resumes_inside_an_epoch_that_break_ended.py`.
