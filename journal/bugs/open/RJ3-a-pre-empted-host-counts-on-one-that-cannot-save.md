# A pre-empted host counts on one that cannot save

Status: open

**Found by** an independent check of whole jobs.

**How it shows.** The folder is read-only on one of two hosts. The healthy one gets SIGTERM first, and leaves without saving. The folder then has 176 of 196 commits. P190.

**Test.** `tests/reproducers/checkpoints/pre_emption_counts_on_a_host_that_cannot_save.py`, expected to fail.
