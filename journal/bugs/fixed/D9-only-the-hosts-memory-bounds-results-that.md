# Only the host's memory bounds results that no rank has called

Status: fixed

**Found by** an independent check of the data path.

**How it shows.** Rank 0 posts 16 messages of 64 MiB, and rank 1 is late. P73 said that steps which no local rank has called take at most 512 MiB of its agent's memory. --control: 4 messages.

**Fix.** Such a result counts towards [the budget](../../design/memory-is-a-budget.md). If it doesn't fit, its bytes wait at their source until a rank calls.

**Test.** `tests/reproducers/datapath/uncalled_steps_take_over_512_mib.py`. The budget grows with a host's free memory, so the test limits the agent to 8 GiB.
