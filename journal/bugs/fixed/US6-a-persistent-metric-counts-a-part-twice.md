# A persistent metric counted the donor's part twice after a kill

**Found by** an independent check of ordinary scripts. d2df974d has it too.

**How it showed.** An epoch's mean loss was 0.983 for 1.008, with no warning.

**Cause.** A replacement got its own part back. But those states are in the model's `state_dict` too, which is loaded later.

**Fix.** The rank's own states are set again after the model's load.

**Cost.** None to speak of.

**Test.** `tests/reproducers/scripts/lightning_persistent_metric_counts_the_donors_part_twice.py`.
