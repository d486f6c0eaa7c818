# A new rank gets another's average of a buffer

Status: open.

**Found by** an independent check of the fixes to the adapters.

**How it shows.** Under `EMAWeightAveraging`, a running buffer differs by rank. After a kill of rank 0, the final model has rank 1's average of it. 0.1.0 has this too.

**Cause.** The callback's state comes whole from the donor.

**Test.** `tests/reproducers/scripts/lightning_average_of_a_buffer_is_another_ranks.py`, expected to fail.
