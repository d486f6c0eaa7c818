# A `gather` after the script's own evaluation ends the job

Status: fixed

**Found by** an independent check of generated scripts.

**How it shows.** A script gathers its loss before the step, as the guide advises, and evaluates in a plain loop. The healthy job ends in its second epoch, with a `ConfigError` about counting rows twice.

**Cause,** from reading: `accelerate.py:179,213`: `_has_read_all` is cleared at the commit, not when a training batch is read.

**Fix.** The mark is cleared whenever a training batch is read.

**Cost, and what is left.** None.

**Test.** `tests/reproducers/scripts/accelerate_gather_after_an_own_evaluation_ends_the_job.py`.
