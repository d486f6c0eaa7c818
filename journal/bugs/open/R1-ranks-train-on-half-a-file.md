# A barrier opens without a lost rank after training, and sometimes at an epoch's start

Status: open for the cases below.

**Found by** an independent check of situations from other projects' bug reports.

**How it shows.** A rank is killed as it writes a file, which the others read after a barrier. They read half of it.

**Cause.** The exchange is made again without the lost rank.

**What is fixed.** The *leaders* are rank 0 and the reader's host's first rank.

- Before training the barrier raises, and the launch ends as on Gloo.
- In a hook the step is made again. Under Accelerate and in an epoch's first hooks that takes a restart of the others, so there it is done only for a leader.
- After training it opens. If a leader was missing, each reader ends its process once the next training has begun and all have the state. Its replacement reads the whole file.

**What is left.** Weights that the script changes by such a file between two trainings. A writer that is no leader, where a repeat takes a restart. Any writer with `max_missing`, once training has begun. After the last training the launcher at least exits with an error.

**What was tried.** To raise after training would end the script before its last save. We built a barrier that waits for rank 0's replacement in one more `wait_for_all` loop, and it was right after kills under all three adapters.
But a rank 0 that has only lost its agent can't learn whether the others wait, and goes on. In that test it finished the script, and the others failed with `TooManyMissing`, where the job now ends well. A fix needs a replacement that can join outside an attempt.

**Test.** `tests/reproducers/reports/weights_between_fits_come_from_half_a_file.py`, expected to fail. R1's three other reproducers pass, as does `tests/frameworks/test_barriers.py`. [A race among replacements](../fixed/R1-ranks-that-replay-together-read-half-a-file.md) is fixed.
