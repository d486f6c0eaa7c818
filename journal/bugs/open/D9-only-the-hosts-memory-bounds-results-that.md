# Only the host's memory bounds results that no rank has called

Status: open

**Found by** an independent check of the data path.

**How it shows.** Rank 0 posts 16 messages of 64 MiB, and rank 1 is late. P73 said that steps which no local rank has called take at most 512 MiB of its agent's memory. --control: 4 messages.

**Test.** `tests/reproducers/datapath/uncalled_steps_take_over_512_mib.py`, expected to fail.
