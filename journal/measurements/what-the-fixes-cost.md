# What the fixes of correctness cost in speed

Each [bug's page](../bugs/fixed) has its own cost. This has what was measured of them all together, at 9b8249b.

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

## With the later fixes

At 1c3cc21, against f7d8a68, in turn and three times each, on a 32-core Zen 3. Every run passed. These are the ranges, with times in ms.

| scenario | figure | f7d8a68 | 1c3cc21 |
|---|---|---|---|
| `healthy` | floors | 1.050 to 1.068 | 1.047 to 1.135 |
| `moving` | floors | 1.106 to 1.121 | 1.083 to 1.109 |
| `shards` | floors, disturbed | 1.078 to 1.092 | **1.209 to 1.391** |
| `shards`, five more runs | floors | 1.073 to 1.086 | **1.088 to 1.101** |
| | agents' processor seconds a GB | 3.82 to 3.95 | **4.00 to 4.08** |
| `crash` | gap when rank 9 is killed | 453 to 462 | 450 to 453 |
| | when host 0 is killed | 507 to 632 | 562 to 565 |
| | when it comes back | 582 to 664 | 501 to 570 |
| | when host 5 and rank 30 are killed | 696 to 713 | 647 to 662 |
| | when that rank comes back | 436 to 458 | **489 to 565** |

So `shards` waits about 1% longer, and a rank's return takes about 100 ms more. Neither was traced to one fix. In the first series the machine, a virtual one, lost
processor time: 133 to 306 s a run with the new commit, and 56 to 71 s with the old. So `shards` ran again on another, where that was about 3 s or less for both.
That doesn't rule out that the new commit suffers more when processors are scarce.

None of this uses `Replica`, whose iterations [have two more steps now](../bugs/fixed/a-new-seed-is-seen-late.md).

## The fixes to late updates, loops and saves

At 502b15b, against 5b274b7, in turn and five times each, with four ranks on one quiet 32-core AMD EPYC. These are the ranges.

| what | 5b274b7 | 502b15b |
|---|---|---|
| a `comm.iteration` with one sum of 16 numbers | 0.15 to 0.22 ms | 0.15 to 0.21 ms |
| an iteration of `Replica`, with 20 layers of 64 x 64 and AdamW | 12.9 to 14.6 ms | 12.9 to 14.3 ms |
| its first 20 iterations | 0.55 to 0.70 s | 0.67 to 0.74 s |

So only the start may be slower, by about 30 ms. Saves, a custom `update` and the lab's scenarios were not measured.

## At the end of the round

At 69668d0, against f7d8a68, in turn and three times each, on a 32-core AMD EPYC. Every run passed. These are the ranges, with times in ms.

| scenario | figure | f7d8a68 | 69668d0 |
|---|---|---|---|
| `healthy` | floors | 1.047 to 1.049 | 1.045 to 1.046 |
| | agents' processor seconds a GB | 5.32 to 5.49 | **5.52 to 5.58** |
| `moving` | floors | 1.098 to 1.110 | 1.082 to 1.094 |
| | agents' processor seconds a GB | 5.60 to 5.72 | **6.26 to 6.63** |
| `shards` | floors | 1.079 to 1.089 | **1.090 to 1.097** |
| | agents' processor seconds a GB | 3.88 to 3.97 | **4.05 to 4.09** |
| `crash` | floors | 1.096 to 1.161 | 1.091 to 1.093 |
| | agents' processor seconds a GB | 2.65 to 2.91 | **3.84 to 3.85** |
| | gap when rank 9 is killed | 456 to 463 | 450 to 452 |
| | when host 0 is killed | 510 to 538 | **562 to 564** |
| | when it comes back | 393 to 563 | 525 to 567 |
| | when host 5 and rank 30 are killed | 704 to 723 | 644 to 647 |
| | when that rank comes back | 417 to 458 | **516 to 559** |

As before, `shards` waits about 1% longer, and a rank's return takes about 100 ms more. The loss of host 0 takes about 40 ms more. By the medians, the agents use about 11% more
processor time in `moving`, and **a third more in `crash`**. The earlier series don't have those two figures, and neither was traced to one fix.

The machine, a virtual one, lost 44 s of processor time in the new commit's third run, which has its highest floors in `moving` and `shards`, and the 6.63.
It lost 11 s in the old commit's second run, and under 4 s in each of the others. A run uses about 1,200 s.

The last fixes alone were measured against 64d2354, in turn and three times each, with four ranks on a quiet machine of the same kind. These are the ranges of rank 0's
means, over 5,000 iterations in the first row and 300 in the next two, each after the first 20. The script was written anew, so don't compare them with the table at 502b15b.

| what | 64d2354 | 69668d0 |
|---|---|---|
| a `comm.iteration` with one sum of 16 numbers | 0.129 to 0.135 ms | **0.136 to 0.178 ms** |
| an iteration of `Replica`, with 20 layers of 64 x 64 and AdamW | 10.6 to 11.9 ms | 10.9 to 12.5 ms |
| the same with an `update=` that only steps the optimizer | 9.2 to 12.5 ms | 10.4 to 12.8 ms |
| the first 20 iterations, without `update=` | 0.36 to 0.51 s | 0.35 to 0.42 s |
| and with it | 0.48 to 0.52 s | 0.46 to 0.61 s |

So a `comm.iteration` may take about 5% longer. The medians of `Replica` are 7% and 9% higher, but its ranges overlap, and three runs can't tell that from noise.
Saves were not measured, nor any commit after 69668d0.
