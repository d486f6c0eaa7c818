# A kill of rank 0 changes a buffer

Status: open

**Found by** an independent check of the frameworks' adapters.

**How it shows.** A model keeps a running mean in a buffer, which DDP broadcasts from rank 0 by default, as it does a queue or a codebook. Rank 0 is killed in a step, with max_missing=0. The weights then differ.

**Test.** `tests/reproducers/frameworks/kill_of_rank_0_changes_a_buffer.py`, expected to fail.
