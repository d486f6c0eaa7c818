# Baselines

## The tag `baseline`

It is `d9944b3`: the sum, late ranks, commit and recovery, but no measuring of speeds, shedding, hedging or detours round slow
paths. On a quiet 32-core machine, with 6 to 20 steps a run; mean wait over floor, then ms. The peers' runs here were made
between these, one each, and [speed.md](speed.md) has three more of the baseline's.

| scenario | `baseline` | Gloo | Open MPI, ring | Open MPI, default |
|---|---|---|---|---|
| `healthy` | 1.153 (534), 1.143 (527), 1.135 (523) | 1.35 (622) | 1.25 (557) | 3.07 (1,082) |
| `late-rank` | 1.263 (339), 1.227 (329), 1.216 (326) | 1.91 (512) | 2.12 (569) | 3.39 (910) |
| `small`, mean ms | 1.29 | 8.26 | 0.36 | 0.11 |
| `unshaped`, ms | 779 | 782 | 587 | 566 |
| `slow-nic` | 1.51 (702) | below | | |
| `moving-nics` | 1.77 (845) | below | | |
| `moving` | 1.17 (497) | below | | |
| `slow-host` | 2.00 (5,024) | below | | |
| `slow-path` | 2.40 (960) | below | | |
| `thousand`, 5 steps | 1.27 (6,312) | not run | | |

The aims were 1.15 and 1.30, so one of its six runs of `healthy` missed by 0.003.

## The peers: Gloo and Open MPI

Gloo from PyTorch 2.16, and Open MPI 4.1.4, set up as [docs/lab.md](../../docs/internals/lab.md) describes. Each cell is one run of

    driftsum lab scenarios/NAME.toml --library gloo|mpi-ring|mpi --steps N

and gives mean wait over floor, then the mean wait in ms. Every result was checked, and none was wrong.

**These runs shared 32 cores with builds and other tests.** "Load" is the range of the load average at the end of a
row's runs, which counts the run's own ranks too. Where a slow link is the limit that matters little: Gloo waited
5,405 ms in `slow-nic` at a load of 25, and 5,477 ms at 98. Where the processors are the limit it matters a great deal,
and most for Open MPI, which spins. Read such figures as upper bounds, and measure again on a quiet machine before
claiming a gain over them.

### Scenarios that the load disturbs

Every run that finished is listed, the best first. Two more of Gloo's, in `healthy` and `small`, were stopped after 40 s.

| scenario | steps | Gloo | Open MPI, ring | Open MPI, default | load |
|---|---|---|---|---|---|
| `healthy` | 8 to 12 | 1.25 (584); 1.54 (694); 2.10 (934) | 1.56 (648); 1.81 (772); 5.30 (1,697) | 2.94 (1,091); 4.77 (1,426); 5.60 (1,522) | 35 to 81 |
| `late-rank` | 6 to 10 | 1.92 (516); 1.92 (517); 2.25 (605) | 2.40 (644); 2.45 (656) | 4.62 (1,239); 5.32 (1,428) | 21 to 114 |
| `small`, median ms | 2000 | 3.32; 5.45; 30.78 | 0.36; 0.43; 0.53 | 0.08; 0.41 | 29 to 58 |
| `unshaped`, ms | 6 to 8 | 451; 700; 868 | 668; 1,592 | 548; 1,359 | 25 to 79 |

Two more runs of Gloo, made while the lab was being written, gave 1.91 (512) in `late-rank` at a load of 3, and 2.35
(1,072) in `healthy` at 61, and one of Open MPI's default gave 1.95 (730) in `slow-path` at 3.

### The other speed scenarios

Open MPI was held to 10 cores here (`taskset`; all but its ring in `slow-nic`), so that its spinning left room for the
other work. The runs are short. Moving faults begin at step 3, so two of the timed steps have none, and a full run's
mean would be higher.

| scenario | steps | Gloo | Open MPI, ring | Open MPI, default | load |
|---|---|---|---|---|---|
| `slow-nic` | 4 | 15.81 (5,477) | 19.80 (6,859) | 17.89 (6,196) | 97 to 179 |
| `moving-nics` | 9 | 12.96 (4,866) | 12.48 (4,742) | 13.96 (5,114) | 137 to 197 |
| `moving` | 9 | 9.21 (4,290) | 11.40 (5,113) | 12.42 (5,380) | 156 to 195 |
| `slow-host` | 4 | 1.96 (5,258) | 1.95 (5,228) | 3.57 (9,576) | 208 to 258 |
| `slow-path` | 4 | 17.64 (4,736) | 17.65 (4,737) | 2.30 (749) | 163 to 186 |
| `buckets` | 6 | 13.31 (6,799) | 16.84 (8,674) | 10.46 (5,570) | 103 to 111 |
| `dead-path` | 4 | 2.16 (883) | 3.50 (1,231) | not run | 125 to 135 |
| `frozen-host` | 6 | 1.37 (636) | 2.22 (986) | 3.72 (1,205) | 91 to 110 |
| `groups` | 3 | 10.58 (4,744) | 10.48 (4,857) | 10.27 (4,841) | 112 to 142 |
| `hosts-2` | 6 | 9.77 (3,079) | 9.80 (3,088) | 6.50 (2,048) | 40 to 75 |
| `hosts-23` | 6 | 8.91 (3,557) | 9.30 (3,559) | 24.45 (7,706) | 58 to 87 |
| `hosts-3` | 6 | 9.35 (3,107) | 9.74 (3,176) | 13.39 (4,272) | 55 to 63 |
| `hosts-7` | 6 | 8.53 (3,159) | 8.53 (3,199) | 14.38 (4,532) | 46 to 67 |
| `late-all-but-one` | 5 | 1.21 (536) | 2.03 (866) | 4.38 (1,325) | 95 to 112 |
| `late-heavy-tail` | 6 | 2.17 (624) | 2.32 (673) | 3.95 (1,100) | 110 to 113 |
| `late-staircase` | 5 | 2.09 (561) | 3.11 (834) | 3.86 (1,035) | 103 to 118 |
| `lossy` | 5 | 2.16 (879) | 5.97 (1,991) | 3.73 (1,210) | 103 to 128 |
| `max-slowdown` | 8 | 1.94 (2,516) | 1.91 (2,521) | 2.81 (2,839) | 100 to 128 |
| `mixed-sizes` | 10 | 11.84 (2,606) | 13.85 (2,615) | 13.02 (3,257) | 76 to 81 |
| `nic-dead` | 4 | never completes step 2 | never completes step 2 | not run | 122 to 135 |
| `nic-fast` | 5 | 10.31 (2,912) | 13.26 (3,521) | 14.45 (4,226) | 63 to 106 |
| `nic-flapping` | 5 | 2.74 (1,057) | 3.23 (1,160) | 5.76 (1,771) | 55 to 137 |
| `nic-mild` | 7 | 4.25 (1,532) | 6.32 (2,069) | 5.70 (1,821) | 59 to 148 |
| `nic-one-way` | 4 | 15.74 (5,209) | 16.87 (5,177) | 16.02 (5,132) | 114 to 169 |
| `nic-slow-from-start` | 3 | 15.24 (5,280) | 19.50 (6,755) | 18.52 (6,415) | 72 to 111 |
| `no-common-rail` | 4 | never completes step 2 | never completes step 2 | not run | 122 to 137 |
| `rail-slow` | 4 | 12.76 (5,109) | 13.66 (5,583) | 23.74 (8,907) | 51 to 73 |
| `rails-1` | 6 | 2.27 (780) | 2.26 (754) | 3.99 (1,163) | 66 to 83 |
| `rails-2` | 6 | 7.17 (3,362) | 8.54 (3,722) | 13.00 (5,287) | 75 to 87 |
| `rails-3` | 6 | 8.67 (3,432) | 9.73 (3,743) | 14.53 (5,066) | 52 to 72 |
| `rails-8` | 6 | 11.89 (3,636) | 19.34 (6,082) | 32.32 (9,336) | 77 to 100 |
| `rate-25` | 6 | 7.96 (3,972) | 8.85 (4,128) | 11.10 (4,744) | 71 to 113 |
| `rate-5000` | 6 | 7.59 (2,731) | 8.06 (2,771) | 10.53 (3,639) | 70 to 95 |
| `rtt-2` | 6 | 7.16 (3,283) | 8.74 (3,609) | 11.74 (4,876) | 80 to 110 |
| `rtt-20` | 6 | 8.40 (3,666) | 8.47 (3,687) | 12.71 (5,085) | 94 to 135 |
| `unequal-nics` | 4 | 4.59 (1,758) | 5.50 (2,111) | 9.62 (3,690) | 66 to 116 |
| `uneven-ranks` | 6 | 8.69 (3,319) | 10.84 (3,817) | 33.31 (10,500) | 67 to 87 |

Neither library's ring uses the dead path of `dead-path`. In `moving-nics` six of Gloo's ranks had not exited 20 s after
the last step, which the lab counts as a failure; all nine steps were right. `moving-long` and `unshaped-shared` were
not run: for the peers they repeat `moving` and `unshaped`.
