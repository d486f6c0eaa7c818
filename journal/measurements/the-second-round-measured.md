# The round after f7d8a68, measured

Mean wait over the floor, with every rank in every sum and a user's defaults. [processor-runs.md](processor-runs.md) has the runs made along the way for fast hosts, and
[separate-machines.md](separate-machines.md) those on VMs.

## In the lab, at the end of the round

Whole scenarios at 0b0a16e, in one sitting of 39 minutes on a fresh, quiet 32-core AMD EPYC (Zen 3: family 25, model 1). The library changed once more after it, in 210f713, which raises a bar for naming a slow path.
We went through the list three times. Every run is here, in order, and the worst is in bold. To repeat a row: `driftsum lab scenarios/NAME.toml`.

| scenario | mean wait, ms | over the floor | aim for the worst | worst step | the worst [before](#in-the-lab-earlier) |
|---|---|---|---|---|---|
| `thousand` | 5,421, 5,427, 5,411 | 1.099, **1.1005**, 1.097 | 1.10, missed by a hair; no step over 1.30 | 1.22 | 1.096 |
| `thousand-fast` | 898, 896, 925 | 1.333, 1.321, **1.365** | 1.35, missed | 1.85 | 1.369 |
| `slow-nic` | 529, 528, 529 | **1.049**, 1.047, 1.048 | 1.05 | 1.07 | 1.048 |
| `moving-nics` | 555, 554, 554 | **1.073**, 1.072, 1.071 | 1.08 | 1.13 | 1.071 |
| `moving` | 423, 420, 420 | **1.090**, 1.083, 1.083 | 1.08, missed | 1.18 | 1.082 |
| `late-rank` | 288, 287, 288 | **1.073**, 1.069, 1.073 | 1.07, missed | 1.12 | 1.074 |
| `slow-path` | 450, 448, 449 | **1.120**, 1.116, 1.119 | 1.13 | 1.15 | 1.158 |
| the same, `compute_ms = 500` | 449, 450, 450 | 1.118, 1.120, **1.121** | within 0.03 of that | 1.14 | 1.151 |
| `shards` | 924, 917, 930 | 1.090, 1.087, **1.100** | 1.08, missed | 1.12 | 1.090 |
| `shards-moving` | 232, 228, 252 | 1.207, 1.190, **1.317** | 1.20, missed | 2.51 | 1.205 |
| `shards-paths` | 473, 474, 473 | 1.134, **1.138**, 1.138 | 1.17, and no step over 1.35 | 1.20 | 1.139 |
| `racks-slow-uplink` | 574, 576, 583 | 1.147, 1.152, **1.167** | 1.15, missed | 1.30 | 1.169 |
| `fast` | 207, 206, 211 | 1.247, 1.249, **1.269** | 1.30; Gloo's best was 230 ms in an earlier sitting | 1.75 | 1.267 |
| `fast-moving` | 189, 191, 193 | 1.292, 1.308, **1.321** | 1.35 | 1.77 | 1.310 |
| `fast-shards` | 1,568, 1,589, 1,624 | 1.129, 1.143, **1.169** | 1.20 | 1.20 | 1.153 |
| `slow-host`, once | 2,757 | **1.083** | no worse: unknown | 1.53 | not run |

| | runs | beside it | aim |
|---|---|---|---|
| `open-2`, Gbit/s | 32.2, 32.7, **31.7** | bare TCP: 61.2, 70.8, 69.2 | 0.42 of it: 0.53, 0.46, **0.46** |
| the same, borrowed | 39.1, 38.1, **36.8** | | 0.55, missed: 0.64, 0.54, **0.53** |
| `open-shards-2`, Gbit/s | 40.5, 39.0, **38.4** | f7d8a68, after the first: 32.6 | 1.3 times, missed: 1.24, 1.20, **1.18** |
| its processor seconds a GB | 2.09, 2.12, **2.18** | 1.86 | no more, missed |
| `open-shards-4`, bytes over the ideal, once | **1.003** | | 1.03 |

Faults had one run of each commit, in turn. Each cell is in ms, for 0b0a16e and then f7d8a68. [The lab's page](../../docs/internals/lab.md) defines the figures.

| scenario | longest gap | the gap after each fault | the time to come back | the gap on coming back |
|---|---|---|---|---|
| `crash` | 691; 704 | 448, 506, 691, 691; 453, 503, 704, 704 | 398, 317; 421, 328 | 566, 434; 570, 431 |
| `partition` | 2,534; 2,707 | 2,534; 2,707 | 435; 718 | **692**; 499 |
| `heal` | 2,598; 2,731 | 493, 556, 426, 2,598; 496, 561, 408, 2,731 | 813, 538, 747, **1,051**; 815, 577, 988, 857 | 476, 448, 478, 478; 483, 453, 489, 477 |

- **No longest gap grew.** The two figures in bold did, and one run can't say whether by chance.
- **The third pass was the worst in most rows.** In its last eight minutes the VM's processors waited 81 s for their host's, against 8 to 19 s in each earlier stretch of about ten minutes.
  Other tenants took 1% of the processors' time in its `shards-moving` and `thousand-fast`, and less in every other run. That may be the cause of 1.317, but we have not shown it, and the run counts.
- **`open-shards-2` now misses its aim** mostly because f7d8a68 ran faster in this sitting: 32.6 Gbit/s against 29.1.
- **`slow-host`** took 1.06 to 1.07 in [older runs of half its steps](the-round-measured.md), with the same mean wait.
- **First steps** aren't in the means. Against the second step, `thousand` took 11.1 s and 5.6 on the fresh VM, then 6.1 and 5.5, and 6.0 and 5.5. `open-2` took 1.3 to 1.4 times as long, and 1.3 to 1.6 borrowed.

Every run passed the lab's checks, and a scenario's digest was the same in all its runs of 0b0a16e. It was also f7d8a68's in `open-shards-2`, `crash` and `partition`. In `heal` the two differ. A digest depends on who was in each sum,
which there depends on timing; we did not compare the members.

**Not run,** for lack of time: `pause`; `healthy`, `racks-2`, `racks-4`, `unshaped` and `small`, whose latest figures are below; the drawn scenarios; Gloo and Open MPI; and f7d8a68, except where the tables name it.

## The rows that must be no worse, at 210f713

One run each, in turn with f7d8a68, on a 32-core Intel Xeon (family 6, model 207) with up to five other cores busy. Every run passed, and but for `pause` each pair had one digest.

| | `healthy` | `racks-2` | `racks-4` | `slow-host` | `unshaped`, ms | `small`, ms | `pause`, longest gaps in ms |
|---|---|---|---|---|---|---|---|
| f7d8a68 | 1.042 | 1.046 | 1.089 | 1.086 | 184 | 0.25 | 2,678 and 2,727 |
| 210f713 | 1.044 | 1.028 | 1.056 | 1.087 | 177 | 0.22 | 2,678 and 2,540 |

Three more runs of `pause`, side by side, had the same gaps. Its mean wait was 412 ms in two of our three runs, and otherwise 262 to 272, as f7d8a68's. In the one whose steps we kept, the
step in which the rank was paused took 30 s, and the others' gap came a step later. So that rank had given its part already, and its own wait was counted.

## In the lab, earlier

Whole scenarios, on a quiet 32-core AMD EPYC (Zen 3: family 25, model 1), in three sittings: **a** at 43dc5b1, **b** at fc8e818 and **c** at 0e56bf3. From a to b the agent gained only reports for
the native path. From b to c the least frame for shallow queues went from 6 to 12 KiB. The aims ask for the worst of three runs, and **most rows have only two or one**. The worst is in bold.
To repeat a row: `driftsum lab scenarios/NAME.toml`.

| scenario | sittings | mean wait, ms | over the floor | aim | worst step |
|---|---|---|---|---|---|
| `thousand` | b, c | 5,407, 5,397 | **1.096**, 1.094 | 1.10, and no step over 1.30 | 1.23 |
| `thousand-fast` | a, b, c | 926, 904, 910 | **1.369**, 1.335, 1.344 | 1.35, missed | 1.94 |
| `slow-nic` | a, b | 529, 529 | 1.047, **1.048** | 1.05 | 1.06 |
| `moving-nics` | b | 555 | **1.071** | 1.08 | 1.12 |
| `moving` | b | 420 | **1.082** | 1.08, missed | 1.17 |
| `late-rank` | a, b | 288, 286 | **1.074**, 1.066 | 1.07, missed | 1.10 |
| `slow-path` | a, b, c, c | 464, 465, 464, 463 | 1.155, **1.158**, 1.155, 1.153 | 1.13, missed | 1.19 |
| the same, `compute_ms = 500` | b | 462 | **1.151** | within 0.03 of that | 1.17 |
| `shards` | a, b | 906, 919 | 1.086, **1.090** | 1.08, missed | 1.11 |
| `shards-moving` | a, b | 234, 223 | 1.191, **1.205** | 1.20, missed | 2.16 |
| `shards-paths` | a, b | 474, 472 | **1.139**, 1.136 | 1.17, and no step over 1.35 | 1.20 |
| `racks-slow-uplink` | a, b | 585, 580 | **1.169**, 1.160 | 1.15, missed | 1.36 |
| `fast` | a, b | 210, 209 | **1.267**, 1.261 | 1.30; Gloo's best was 230 ms in an earlier sitting | 1.64 |
| `fast-moving` | a, b | 191, 190 | **1.310**, 1.306 | 1.35 | 1.81 |
| `fast-shards` | a, b | 1,603, 1,566 | **1.153**, 1.126 | 1.20 | 1.21 |
| `healthy` | b | 521 | **1.047** | no worse | 1.05 |
| `racks-2` | b | 518 | **1.036** | no worse | 1.05 |
| `racks-4` | b | 534 | **1.067** | no worse | 1.09 |
| `unshaped` | b | **305** | | no worse | |
| `small` | b | **0.454** | | no worse | |
| `lossy` | a | 528 | **1.130** | f7d8a68 beside it: 1.205 | 1.15 |
| `queue-shallow`, frames of 6 KiB | a | 887 | **1.748** | 1.3, missed. f7d8a68 beside it: 1.581 | 1.85 |
| the same, 12 KiB | c, c | 900, 783 | **1.776**, 1.543 | 1.3, missed. f7d8a68 between them: 1.716 | 2.06 |

| sittings a and b | runs | beside it | aim |
|---|---|---|---|
| `open-2`, Gbit/s | **31.7**, 33.0 | bare TCP: 74.0, 75.9 | 0.42 of it: **0.43**, 0.43 |
| the same, borrowed | 39.5, **38.6** | | 0.55, missed: 0.53, **0.51** |
| `open-shards-2`, Gbit/s | 39.5, **39.1** | f7d8a68, in a: 29.1 | 1.3 times: **1.34** |
| its processor seconds a GB | **2.11**, 2.02 | 1.86 | no more, missed |
| `open-shards-4`, bytes over the ideal | **1.003**, 1.003 | | 1.03 |

- **Smaller frames show no clear gain in `queue-shallow`.** They cut the drops from over 21,000 to under 4,000, but the waits overlap with f7d8a68's. Other tenants took 9% of the processors' time in the run of 1.776, and at most 3% in any other row's.
- **`slow-path` has lost ground** since the scheduler alone took 1.129, in a run of 10 steps (below). [The cause](../design/drawn-scenarios.md) was found later.
- **A first step is often over 1.3 times a later one**, and isn't in the means: 10.6 and 11.1 s against 5.6 in `thousand`, 1.7 to 3.2 s against 1.1 to 1.3 in `thousand-fast`, and 150 ms against 87 in `open-2`.
- **Drawn scenarios miss their aim of 1.12: the mean is 1.215.** `python benchmarks/unseen.py 500 520 --lab`, in c, finished 12 of its 20 in the time that we had, and so gave no percentiles. Seeds 500 to 511 took
  **1.610**, 1.096, 1.068, 1.335, 1.078, 1.202, 1.156, 1.131, 1.467, 1.230, 1.031 and 1.172. The two worst have three hosts, and the worst step took 4.57.

Every run of Driftsum passed the lab's checks, and a scenario's digest was the same in all its runs. It is also f7d8a68's, or that of an f7d8a68 run with the same inputs, in every row but
`thousand`, `thousand-fast` and `fast-shards`, for which we have no digest of f7d8a68. Those of the drawn scenarios were not compared.

**Not run:** `slow-host`; `crash`, `pause`, `partition` and `heal`, for their gaps; Gloo and Open MPI; and f7d8a68, except where the tables name it. So "no worse" rests on
[an earlier sitting of shorter runs](the-round-measured.md), where `healthy` took 1.05, `racks-2` 1.06, `racks-4` 1.13, `unshaped` 412 ms and `small` 0.39 to 0.45 ms.

One run of the new scheduler alone (about 83dcd45), before the work on processors, on a quiet 32-core AMD EPYC (Zen 3): `slow-nic` 1.048, `moving-nics` 1.071, `moving` 1.082,
`late-rank:10` 1.072 (f7d8a68 1.087; from shared buffers 1.111), `slow-path:10` 1.129, `shards-paths` 1.138, `racks-slow-uplink` 1.163, `shards-moving` 1.332 and `thousand` 1.095.

## Simulated

[scenarios/gate.txt](../../scenarios/gate.txt) has the present figure of each row, and its first commit those of f7d8a68. There `thousand` took 1.218, and `thousand-fast` 1.286.

Sixty drawn scenarios that we didn't tune on, by `python benchmarks/unseen.py 300 360`. Both commits ran the same scenarios.

| | f7d8a68 | 9979a53 | aim |
|---|---|---|---|
| mean of the scenarios | 1.199 | **1.148** | 1.12, missed |
| 99th percentile of the 1,015 steps in which no whole host falls | 3.72 | **2.85** | 1.8, missed |
| of those, the 500 with a slow path: mean; 99th percentile | 1.354; 5.22 | 1.219; 3.63 | |
| the 515 without | 1.128; 1.95 | 1.101; 1.81 | |
| the 125 in which a host falls, over the blind floor | 1.361; 3.10 | 1.267; 2.59 | |

Two scenarios lost 0.03, and none more. Seeds 100 to 159, which we did look at, went from 1.153 to 1.118 by 7d76d4f. Four of the five worst scenarios have three or four hosts. The floor ignores paths, and
round a slow path in such a job no schedule comes near it. The fifth has buckets of 35 KB on 23 hosts, where headers are 6% and a slice is too coarse a unit to balance.

| 512 hosts, 25 Gbit/s a NIC, two steps with stragglers | 9979a53 | aim |
|---|---|---|
| one group, charged for 32 cores | **129, 132 ms** | 125, missed |
| sharded, charged | 416, 437 ms | 460 |
| one group, free processors | **3.01, 2.67 floors** (f7d8a68: 1.73) | 1.40, missed: see [the-gate.md](../design/the-gate.md#an-option-that-we-removed) |
| sharded, free processors | 1.24, **1.51** | 1.40, missed |
