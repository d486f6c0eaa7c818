# What the fixes of correctness cost in speed

Each [bug's page](README.md#bugs) has its own cost. This has what was measured of them all together, at 9b8249b.

**Simulated.** Two of the 32 rows of `./x gate` lost more than 0.01 floors, and the table now has their new figures. Neither loss was traced to one fix.

| row | before | after |
|---|---|---|
| `thousand-fast`, with processor time charged | 1.216 | 1.231 |
| `lossy`, with free processors | 1.130 | 1.161 |

**In the lab.** `driftsum lab scenarios/crash.toml` ran three times for each commit, in turn, on a quiet 32-core AMD EPYC. These are the ranges of the gaps between steps, in ms.

| fault | f7d8a68 | 9b8249b |
|---|---|---|
| host 0 is killed | 504 to 507 | **562 to 571** |
| it comes back | 578 to 633 | 492 to 561 |
| host 5 and rank 30 are killed | 695 to 705 | 648 to 654 |
| that rank comes back | 457 to 466 | **521 to 532** |

The first loss fits the wait in which a host can now disprove a refused connection. `healthy`, `moving` and `shards` passed in the same runs, but their waits were not kept.
The four together took 115 to 119 s at f7d8a68, and 114 to 115 s now.
