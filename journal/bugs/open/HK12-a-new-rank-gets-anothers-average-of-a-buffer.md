# Over 16 MiB, a new rank other than 0 gets another's average of a buffer

Status: open. Most of it is fixed.

**Found by** an independent check of the fixes to the adapters.

**How it showed.** Under `EMAWeightAveraging`, a running buffer differs by rank. After a kill of rank 0, the final model had rank 1's average of it. 0.1.0 has this too.

**Cause.** The callback's state came whole from the donor.

**Fix.** After a step's hooks the ranks compare a digest of the averaged buffers, and each gets a copy of every other's that differ: see `lightning/_averages.py`. A heal and an automatic checkpoint carry those.
If a rank is lost between its commit and that exchange, the step is made again.

**Cost.** Only with `WeightAveraging` and a buffer that is no running statistic: a digest of those buffers in each step, two more exchanges while they differ, and with restarts the copy of the state that any hook costs.

**What is left.** If all ranks' copies together would exceed 16 MiB, only rank 0 has one. Checkpoints get its average, and so are right. Another rank's replacement has the donor's, in its validations and after `fit`.
With no bound, 4,096 ranks with 256 KiB each would all receive 1 GiB in every step, which is [HK9](../fixed/HK9-a-window-or-a-dense-metric-slows-every-step.md) again.
A callback of the script's own whose declared state differs by rank gets the donor's, as it gets rank 0's from a checkpoint.

**Test.** `tests/reproducers/scripts/lightning_average_of_a_buffer_is_another_ranks.py`, and `test_a_replacement_gets_its_own_ranks_average_of_a_buffer` in `tests/frameworks/test_attributes.py`, whose last case is expected to fail.
