# The second round, measured

Every run behind the README's table, with the misses. All answers were checked, and all were right.

## In the lab

303045e and 3be353e in turn, three times, on a 32-core virtual machine that ran nothing else. Later commits changed the failure detector and the hedging of relayed messages.
Runs are shorter than their scenarios: `NAME:8` has 8 steps. To repeat a row: `python benchmarks/table.py -l OLD/.venv/bin/python -l driftsum -l gloo fast:15`.

| scenario | mean wait, ms | over the floor | aim for the worst | worst step | 3be353e, over the floor |
|---|---|---|---|---|---|
| `healthy:10` | 523, 523, 522 | 1.049, 1.050, 1.049 | 1.05 | 1.06 | 1.05, 1.05, 1.07 |
| `slow-nic:12` | 536, 540, 538 | 1.06, 1.07, 1.07 | **1.05, missed** | 1.09 | **1.05, 1.05, 1.05** |
| `late-rank:10` | 288, 291, 289 | 1.07, 1.08, 1.08 | **1.05, missed** | 1.11 | 1.08, 1.08, 1.08 |
| `moving-nics:21` | 571, 572, 572 | 1.10, 1.11, 1.11 | **1.08, missed** | 1.20 | **1.07, 1.07, 1.07** |
| `moving:21` | 441, 441, 442 | 1.09, 1.09, 1.09 | **1.08, missed** | 1.22 | 1.08, 1.08, 1.09 |
| `slow-host:10` | 2,756, 2,753, 2,754 | 1.07, 1.06, 1.06 | 1.08 | 1.53 | |
| `slow-path:10` | 484, 474, 479 | 1.20, 1.18, 1.19 | **1.10, missed** | 1.24 | **1.15, 1.14, 1.16** |
| `thousand:7` | 5,668, 5,634, 5,647 | 1.14, 1.13, 1.13 | **1.08, missed** | 1.29 | **1.08**, in one run |
| `shards:8` | 916, 913, 922 | 1.09, 1.09, 1.10 | 1.10 | 1.11 | 2.65, 2.44, 2.54 |
| `shards-moving:12` | 278, 295, 301 | 1.19, 1.24, 1.27 | 1.40 | 1.88 | |
| `fast:15` | 241, 240, 244 | 1.45, 1.45, 1.47 | **1.25, missed** | 1.53 | 1.57, 1.57, 1.89 |
| the same, borrowed | 220, 220, 220 | 1.31, 1.31, 1.31 | | 1.40 | |
| `fast-moving:21` | 214, 221, 222 | 1.46, 1.51, 1.52 | **1.35, missed** | 1.71 | 1.53, 1.56, 1.50 |
| `fast-shards:8` | 1,660, 1,792, 1,763 | 1.20, 1.30, 1.28 | 1.30 | 1.34 | |
| `thousand-fast:8` | 1,195, 1,333, 1,257 | 1.77, 2.00, 1.87 | **1.35, missed** | 2.78 | |
| `racks-2:5` | 531, 530, 527 | 1.06, 1.06, 1.05 | 1.15 | 1.07 | |
| `racks-4:5` | 563, 551, 548 | 1.13, 1.10, 1.10 | 1.15 | 1.18 | |
| `racks-slow-uplink` | 679, 678, 696 | 1.36, 1.36, 1.39 | **1.15, missed** | 1.69 | |
| `other-job` | 725, 790, 767 | our least share of a link is 0.24 in each | **a third, missed** | | |

An empty cell in the last column was not run again. Some of the old commit's runs were shorter still. Its runs of `slow-nic`, `late-rank`, `moving-nics`,
`fast-moving` and `thousand`, and our last two of `thousand` (at b0d048e), are from a second sitting, so those rows were not run in turn.

| mean wait, ms | now | 3be353e | the other library | aim |
|---|---|---|---|---|
| `healthy` | 523, 523, 522 | 522, 520, 533 | Gloo: 714, 670, 680 | |
| `shards` | 916, 913, 922 | 1,948, 2,076, 2,150 | Gloo: 1,634, 1,592, 1,507 | |
| `fast` | 241, 240, 244 | 249, 243, 295 | Gloo: 233, 230, 241 | **fewer than Gloo, missed** |
| `fast-moving` | 214, 221, 222 | | Gloo: 1,211, 1,212, 1,209 | |
| `racks-2` | 531, 530, 527 | | Gloo: 526, 532, 526 | no more than Gloo: a tie |
| `unshaped` | 367, 412, 386 | 479, 399, 453 | Open MPI: 591, 597, 625 | **0.40 of it: 0.69** |
| `small` | 0.39, 0.43, 0.45 | 0.49, 0.45, 0.54 | Open MPI: 0.126, 0.121, 0.127 | **2.5 times: 3.6** |
| `open-4` | 181, 198, 191 | 259, 267, 297 | bare TCP: 88, 106, 99 | 0.50 of its rate: median 0.52 |
| the same, borrowed | 157, 185, 163 | | | **0.65: 0.57** |
| `open-2` | 107, 132, 113 | | bare TCP: 31, 34, 33 | **0.42: 0.29** |
| the same, borrowed | 93, 118, 104 | | | **0.55: 0.32** |

So sharded jobs are over twice as fast as before, and racks now match a ring. But **four rows that we already won got worse**: `slow-nic` by 0.02,
`moving-nics` and `slow-path` by 0.04, and `thousand` by 0.05, where 0.02 was allowed. The simulator puts about half of that down to [the simpler controller](../design/one-controller.md).
Its steps of 1.1 to 1.2 come while a NIC stays slow, and not only as it slows, so the estimate of a host's speed is the place to look.

In turn at b0d048e and 3be353e, the longest gap of `crash` was 703 and 708 ms, against 634 and 670, and that of `max-slowdown` 1,475 against 1,321. Their agents
took 122 and 149 MB, against 1,033 and 1,242.

## On separate VMs

The code of bf9f021, on VMs of 2 cores at 200 Mbit/s, with 16 ranks each and three timed steps of 32 MiB. [separate-machines.md](separate-machines.md) has the
commands, and what these VMs distort. Gloo has one rank a host. Bare TCP sends to all peers at once, which is why it is slow on many hosts.

| hosts | mean wait, s | over the floor | Gloo, s | bare TCP, s | aim |
|---|---|---|---|---|---|
| 8 | 2.74, 2.73, 2.69 | 1.18, 1.17, 1.16 | 2.48, 2.50, 2.50 | 2.59 | **within 3% of Gloo: 9%** |
| 16 | 2.78, 2.76, 2.77 | 1.12, 1.11, 1.12 | 2.72, 2.63, 2.67 | 2.84 | **the same: 3.5%** |
| 32 | 2.92, 2.87, 2.87 | 1.14, 1.12, 1.12 | 2.90, 3.01, 2.75 | 3.06 | the same: a tie |
| 64 | 2.97, 2.99, 2.99 | 1.141, 1.146, 1.154 | 3.42, 3.05, 3.41 | 4.44 | 1.15, just missed |
| 64, with 0.3% of ranks 3 s late | 2.22, 1.81, 1.88 | 1.26, 1.33, 1.37 | | | **1.25, missed** |
| 64, with 20 ms and 1% loss | 3.43, 3.46, 3.47 | 1.37, 1.41, 1.37 | | 8.09 | **1.30, missed** |
| 64, sharded, with slow hosts and late ranks moving | 5.67, 6.05 | 1.22, 1.29 | | | 1.35 |
| the third such run, which began after the slow hosts had ended | 0.80 | **2.55** | | | |

A draft took 1.26 with loss [on other VMs](../design/one-controller.md), and we did not find out whether the VMs or the code made the difference.

## Simulated

| | over the floor | aim |
|---|---|---|
| 60 random scenarios that we didn't tune on (8001 to 8060): mean | 1.11 | 1.15 |
| the 99th percentile of their steps | 2.87, and 2.66 over the tight floor | **1.8, missed** |
| `moving-long`, 99th percentile | 1.33 | **1.25, missed** |
| 512 hosts in one group, one step with stragglers, at 25, 100 and 400 Gbit/s (0cfc3f5) | 1.51, 1.40, 1.46 | **1.20 and 1.30, missed, and no gain** |
| 512 hosts, sharded | stopped unfinished after 25 minutes; 16 of its hosts take 1.07 to 1.33 | |

## What we think is in the way

- **`fast`:** the result is copied out after the commit, which is the 20 ms between its two rows. A plain job may need the input again until then.
- **`thousand-fast`, `open-2` and `unshaped`** run out of processors. In the first, each small frame costs two more packets, our ack and TCP's. Twice the frame size gave 1.62, and cost `slow-path` 0.1.
- **`small`:** six messages in turn. It needs a shorter protocol for tiny steps.
- **Racks and 512 hosts:** duties move within a row, and never between rows.
- **`other-job`:** a controller that keeps queues short yields to TCP that fills them, as Vegas does.
