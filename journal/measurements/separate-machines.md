# On separate machines

Up to 128 VMs of 2 cores, each capped at 200 Mbit/s each way, MTU 60,000, least round trip about 2 ms. **Their traffic
goes through tunnels that run on the VMs' own cores**, so it is slower and burstier than a real network's; speeds vary
between runs, and processors by up to a factor of 2. Clocks agree within tens of milliseconds. The VMs share their
machines: in a run on 32 or more, the worst one lost a quarter to a half of its processor time to others (`steal` in `/proc/stat`).
So one build's healthy runs differ by up to 0.08 floors, and smaller differences mean nothing.

```sh
# On every host, with the same token. Start-up: --steps 1 --bytes 4KiB --compute 0s. Late ranks: --late-chance, --late-by.
DRIFTSUM_TOKEN=... driftsum run -n 16 --hostfile hosts -- driftsum bench --steps 5 --compute 1s > $(hostname).log
./gloo_steps $INDEX 5 33554432 1000 $(cat hosts) > $(hostname).log    # Gloo instead: benchmarks/gloo_steps.cc
python benchmarks/waits.py --mbit 200 *.log                           # with the logs in one place
```

Steps are 32 MiB, the first is not timed, and runs are short: 1 to 4 timed steps, unless said otherwise. Every rank checks
every element of every answer against the reported members. **None was wrong in any run, and no two ranks reported
different members.** Gloo is Debian's, of May 2022, with one rank a host. Open MPI was not
run, because these VMs allow no remote shell.

## At fb50016

One sitting on 64 VMs (AMD EPYC), with the default settings, 16 ranks a host and three timed steps a run. The runs on 8 and 16 used two sets of the same VMs, side by side.
Two later commits changed the least size of frames (8c5fe4a and 0e56bf3), and were not run here.

| 64 hosts | mean wait, s | over the floor | aim | f7d8a68: mean wait, s | over the floor |
|---|---|---|---|---|---|
| healthy | 2.94, 3.02, 2.93 | 1.151, 1.181, 1.147 | **1.15, missed in two runs** | 3.04, 3.03, 3.03 | 1.18, 1.19, 1.18 |
| 0.3% of ranks 3 s late | 2.26, 1.87, 1.96 | 1.29, 1.37, 1.43 | **1.25, missed** | 2.31, 2.06, 1.98 | 1.32, 1.53, 1.45 |
| sharded, 5% of ranks 3 s late | 1.00, 0.82, 1.04 | 1.43, 1.46, 1.57 | **1.35, missed** | 1.12, 0.91, 1.23 | 1.58, 1.63, 1.86 |
| sharded, 0.3% of ranks 3 s late | 1.14, 0.23, 0.23 | 1.34, 2.08, 1.79 | **1.35, missed** | -, 0.26, - | -, 2.61, - |

| healthy | mean wait, s | over the floor | Gloo, s | aim: within 3% of Gloo |
|---|---|---|---|---|
| 8 hosts | 2.52, 2.54, 2.60 | 1.09, 1.10, 1.13 | 2.47, 2.53, 2.51 | 2.1% behind on average; **the worst run 4.1%** |
| 16 hosts | 2.71, 2.71, 2.83 | 1.11, 1.11, 1.16 | 2.66, 2.68, 2.67 | 3.0% behind on average; **the worst run 5.9%** |

- The runs have `--seed` 1 to 3, so both commits met the same late ranks. With seed 1 and 0.3%, one of the three steps has no late rank, which flatters that run's ratio.
- The two commits took turns only in the first runs. Then came all the others of fb50016, and then those of f7d8a68. Gloo and we took turns throughout.
- Sharded is `--replicas 8 --bytes 2MiB`, which is 32 MiB a host. The layout of the [earlier run that took 2.55](the-round-measured.md#on-separate-vms) was not written down, so compare with f7d8a68 here, and not with that figure.
- With few late ranks, a sharded step's floor is about 0.12 s, and we take 0.11 s more. These clocks agree only within tens of milliseconds, so that row is rough.
- Every run on 64 hosts was faster than its match at f7d8a68, by 0.4 to 15%. But f7d8a68's healthy runs took 0.04 floors more here than bf9f021's [on other VMs](the-round-measured.md#on-separate-vms), and the healthy gain is smaller than that.

**A power loss, a partition and a pause**, in one run of 13 steps on 64 hosts, with `DRIFTSUM_MAX_MISSING=64`. A healthy step took 2.9 s. All 13,184 answers were right, and every launcher that was not killed exited with 0.

| fault | that step's wait | what the ranks that were hit saw |
|---|---|---|
| One host lost power as a step began, and was started again after 6 s. | 3.7 s, without its 16 ranks | They were in the next step's sum. |
| Three hosts, the hostfile's first among them, were cut off for 18 s. | 15.1 s, of which 10 are `patience` | Their 48 calls raised `FellBehind` once the network healed. They missed two steps, and were in the third. |
| One host's processes were frozen for 15 s. | 15.9 s, of which 10 are `patience` | Their 16 calls raised `FellBehind` when they woke, and they were in the next step. |

## Healthy, at fd368a8

![Mean wait on 8 to 128 VMs](pictures/separate-machines.svg)

Mean wait in seconds, and over the floor. Raw figures: [separate-machines.csv](data/separate-machines.csv).
*Before* is 65a73c2 on the same VMs. `baseline` ran earlier, on other VMs. Those two and Gloo are one run each.

| hosts x ranks | floor | worst of three runs | the other two | before | `baseline` | Gloo |
|---|---|---|---|---|---|---|
| 8 x 16 | 2.28 | 2.74, **1.20** | 1.19, 1.18 | 1.21 | 2.89, 1.24 | 2.51 |
| 16 x 16 | 2.47 | 2.84, **1.15** | 1.12, 1.13 | 1.12 | 3.96, 1.59 | 2.69 |
| 32 x 16 | 2.51 | 3.23, **1.29** | 1.21, 1.25 | 1.21 | 3.57, 1.40 | 3.25 |
| 64 x 16 | 2.56 | 3.18, **1.24** | 1.21, 1.22 | 1.21 | 4.37, 1.72 | 3.78 |
| 128 x 8 | 2.53 | 3.19, **1.26** | 1.23, 1.26 | 1.29 | 4.54, 1.78 | 5.60 |

**Healthy steps are no faster than before**, as far as these runs can tell. On other VMs, ec05c96 took 1.15, 1.12, 1.17, 1.27
and 1.35, and 1.30 on 8 with an MTU of 1,500. The later afb4d3c took 1.25 on 64 and 1.24 on 128, in one run each.

Gloo is faster on 8 and 16 hosts, level on 32, and slower from 64 up, though it once took 3.09 s on 64 other VMs. Its ranks
return, and so call again, at scattered times, which lowers its floor: compare seconds.

**Start-up** of 1,024 ranks on 128 hosts at ec05c96, from the last launcher's start to the first step's last return: 0.39, 0.32, 0.34 s.

## Faults at fd368a8, on 64 hosts x 16 ranks

Raw figures: [separate-machines-faults.csv](data/separate-machines-faults.csv). Each run with late ranks has its own `--seed`, 1 to 3.

| | worst of three runs | the other two | before | at ec05c96, other VMs | `baseline`, other VMs |
|---|---|---|---|---|---|
| 0.3% of ranks 3 s late, others each step | 2.05, **1.52** | 1.43, 1.48 | not run | 1.37 | 1.58 |
| 5% of ranks 3 s late | 2.67, **1.44** | 1.40, 1.41 | not run | 1.48 | not run |
| round trips 20 ms longer, and 1% loss | 3.58, **1.43** | 1.42, 1.43 | 2.17 | 1.93 | 1.95 |
| one host at 20 Mbit/s | 14.5, **1.08** | 1.06, 1.06 | 1.09 | 1.27 to 1.53 | 3.7 (first step) |

**Late ranks** are far from their floor of 1.35 s. In a trace of two steps, the late hosts sent at about 190 Mbit/s and had the
result after about 1.7 s. The steps ended after 1.9 and 2.2 s, the second because one other VM took its results in slowly.

**No stall was found with a slow host.** At ec05c96 one run had 2,034 TCP timeouts and a step that outlasted the run's limit. That
did not happen again in eight runs on 64 VMs, one of them of the code from before, nor in the simulator, so I can't say what
caused it. A trace showed steady progress, and what the dead paths are: at 20 Mbit/s the shaper's queue seems to hold only
about 50 ms, which is less than one frame from every peer, so some are dropped. A lane then waits for TCP's timer, and is
sometimes called dead or dialled again. The three runs above had no TCP timeout. One run is unexplained: with 63 hosts
crowded onto three VMs and the slow one on a fourth, a step took 2.5 floors, because no result reached the slow host's row until
it had sent its last leaf. Its frames never stopped moving. Processors were short there, and nearly every slice changed owner.

**Power loss and a partition**, in one run of 13 steps with `DRIFTSUM_MAX_MISSING=64`. One host lost power 2 s into a step,
and its peers got resets. Its 16 ranks were out within a second, and the step took 6.1 s where 3.1 is usual. Started again
after 6 s, they were in the next step's sum. Then three hosts were cut off for 18 s. That step took 14.1 s, of which 10 are
`patience`. The three returned nothing until the network healed, then got the step that they had missed, marked as not
including them, and were in the next. Two runs at earlier commits went alike.

## What real round trips showed

### 1. Windows were too small

At first healthy runs took 1.30, 1.17, 1.14 and 1.33 floors on 8, 16, 32 and 64 hosts, and a later commit 1.49 on 64.
Hosts sent unequal amounts, so I suspected that duties moved needlessly. That was wrong. One run each:

| | 8 hosts | 64 hosts | 8 hosts with delay and loss |
|---|---|---|---|
| as it was | 1.33, 1.29 | 1.49 | 1.79 |
| no moving of duties; no speeds; no slow paths | 1.28; 1.35; 1.30 | | 1.70 with none of them |
| lanes aim at 7, 10, 16 ms more delay | 1.19, 1.17, 1.18 | -, 1.34, 1.28 | -, -, 1.48 |
| allowance x 2, x 3, x 4 | 1.13, 1.13, 1.12 | -, 1.23, 1.14 | -, 1.44, - (x 9: 1.31) |

A window was the least round trip's worth plus at most 192 KiB a NIC. But where a ping takes 2 ms, a frame takes 13 even
with the NIC 40% idle, and a lane takes that for a queue. So `Lane::cushion_bytes` adds up to three units as the bare
round trip grows from 0.5 to 1.5 ms, and fades as the lane queues. Its constants were chosen on this one network, and
[no rule without them has done as well everywhere](../design/windows.md#windows-that-size-themselves).

### 2. The cushion was missing where it was needed, and there where it hurt

Floors on 64 hosts, one run each:

| | before | after |
|---|---|---|
| Its unit was the allowance, which shrinks with the frames, so large jobs had least. Now it is at least 192 KiB a NIC. | healthy 1.26 | 1.18 |
| All that the path held was deducted, so a path of 20 ms had none. Now only the window's spare fifth is. | with loss 2.07 | 1.61, with the above |
| All of a slow host's peers kept theirs. Now it goes by the slower end's speed. | slow host 1.15 | 1.05 and 1.07, each with another change |

I had blamed CUBIC for the runs with loss. On 4 hosts they took 2.11 with it, 2.08 with Reno and 1.98 with BBR, but 1.45
with a cushion. BBR made no clear difference on 64 either, so the sockets' options are as they were.

The larger cushion has a price where queues are short. With 16 simulated hosts, 2 ms round trips, 4 ms of jitter and queues
of 500 kB, healthy steps went from 1.05 to 1.11. The gain on healthy VMs did not show in the final runs, after rows had
become 16 wide and frames half as large, although a build with those rows and the old cushion took 1.62 in one run.

### 3. TCP could not see its losses

TCP finds a loss when a later segment arrives. A lane with one frame in flight has none, and nor has the last letter of a
commit, so they waited 200 ms. Now a lane that has gone quiet gets a ping (`links/nudge.rs`). With delay and loss, one run each:

| | without | with |
|---|---|---|
| 16 KiB on 64 hosts | 0.42 s | 0.33 s |
| 1 MiB on 64 hosts | 0.55 s | 0.40 s |
| 32 MiB on 32 hosts | 3.54 s | 3.27 s |
| 32 MiB on 64 hosts | 3.74 s | 3.66 s |
| 256 KiB on 4 hosts | 0.12 s | 0.12 s |

At first a ping could itself be followed by pings without end (fixed in 9173a2a). The simulator had only let a loss be found
by a segment that was already behind it. With later ones counting too, `lossy` simulates at 1.14, and not at 4.2.

Also tried: calling a path slow only once it has looked so for a whole round trip, since each loss sets off detours. That
saved 3% of the bytes and no clear time on 64 VMs, and cost the simulated `slow-path` 1.15 against 1.13.
