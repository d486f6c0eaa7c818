# A barrier opens without a lost rank after training, and holds nobody in a replay of an epoch's start under Lightning and the Trainer

Status: open for the cases below.

**Found by** an independent check of situations from other projects' bug reports.

**How it shows.** A rank is killed as it writes a file, which the others read after a barrier. They read half of it.

**Cause.** The exchange is made again without the lost rank.

**What is fixed.** The *leaders* are rank 0 and the reader's host's first rank.

- Before training the barrier raises, and the launch ends as on Gloo.
- In a hook the step is made again. Under Accelerate and in an epoch's first hooks that takes a restart of the others, so there it is done only for a leader.
- After training it opens. If a leader was missing, each reader ends its process once the next training has begun and all have the state. Its replacement reads the whole file.

**What is left.** Weights that the script changes by such a file between two trainings. A writer that is no leader, where a repeat takes a restart. Any writer with `max_missing`, once training has begun. After the last training the launcher at least exits with an error.

Under Lightning and the Trainer, ranks that replay an epoch's first hooks together don't wait for each other in its barriers, so one can read a file that another is writing again. The job then ends with other weights and exit code 0.
The loss of a host with two ranks is enough, or a resume from an automatic checkpoint, or the restart that follows a barrier which has lacked a leader.

**What was tried.** To raise after training would end the script before its last save. We built a barrier that waits for rank 0's replacement in one more `wait_for_all` loop, and it was right after kills under all three adapters.
But a rank 0 that has only lost its agent can't learn whether the others wait, and goes on. In that test it finished the script, and the others failed with `TooManyMissing`, where the job now ends well. A fix needs a replacement that can join outside an attempt.

Lightning and the Trainer replay inside the heal, where no call is possible. So we had ranks that had met a barrier there run those hooks once more, together, and put the state back. The file was then whole.
But all else that the hooks do was done twice ([RC1](../fixed/RC1-an-epochs-first-hooks-ran-twice.md)). That needs no unlucky timing, so it was the worse bug, and we undid the change.
A fix must run the hooks once, when the attempt is open, and yet before the weights are loaded if they change the model's form. That has not been built.

**Test.** In `tests/reproducers/`, `reports/weights_between_fits_come_from_half_a_file.py` and `scripts/replacements_read_half_a_file_at_an_epochs_start.py` are expected to fail, every time.
`reports/an_epoch_trains_on_half_a_file.py` must pass, but has only Accelerate. Its half for Lightning could meet the same race by chance, and was taken out. So CI doesn't notice if the restart that it tests breaks there.
R1's two other reproducers pass, as does `tests/frameworks/test_barriers.py`. Under Accelerate [the race among replacements](../fixed/R1-ranks-that-replay-together-read-half-a-file.md) is fixed.
