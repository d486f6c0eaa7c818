# Going round a slow NIC at the native library's speed

**This was taken out again**, before any release: [it could not keep the promises](../bugs/fixed/native-path-splits-survivors.md). Its code and its page, `docs/rails.md`, are in commit 7aff0b9.

**The problem.** An agent moves 20 to 30 Gbit/s a host, and Larkspur's hosts have eight NICs of 100 to 400. So our README sent it to NCCL, where one NIC at a tenth slows a ring ten times.
We had also been rescuing the wrong bytes. If its 512 shards are TP 8 x FSDP 64, the same NIC carries 51 GB of gathers and scatters a step, and only 0.5 GB of the sum across replicas.

**The choice.** The bytes stay on the native library, and Driftsum decides where they go: docs/rails.md. Nothing on this page has run with NCCL. We asked for a GPU, and none could be had.

## The designs

First, throw-away prototypes on Gloo: 4 hosts x 8 NICs of 250 Mbit/s, 80 buckets, on a busy machine. In healthy steps of Gloo:

| | healthy | one NIC at a tenth | 8 x 8, a slow NIC on every rail | |
|---|---|---|---|---|
| Gloo | 1 | 10.0 | 10.1 | |
| the agent alone, held to a quarter of one rail, as 25 Gbit/s is to 100 | 32 | 32 | | |
| *standby*: only the slow rail's calls go to that agent | 1.03 | 4.0 | | capped by the agent, whatever the NICs' speed |
| **detour**: the neighbours' native calls carry them | 1.01 to 1.06 | 1.17 | 10.5 | kept |
| recursive halving over send and receive, with a detour for each two hosts | 1.17 to 1.22 | | 2.28 | replaced by **pairs** |

An NCCL net plugin has the best arithmetic, but can't be run without GPUs, and must reach a NIC across the PCIe root. R2CCL has the detour's idea for dead NICs, in a fork of NCCL.

**Pairs is one direct exchange, and not recursive halving.** Halving needs a power of two of hosts, a block with its own reports for each of its levels, and 2 log H exchanges in a row. With a slow NIC on
every host it loads the rest by 8/6. The direct exchange takes any number of hosts and two rounds, loads them by 8/7, and gives `reference_sum`'s bits as well. It costs H - 1 connections, so it stops at 64 hosts.

**Both are kept, and the policy chooses.** Neither is used while all is well, so pairs' cost on a healthy network is never paid. Our first guess was that pairs costs 1.3 times its bytes. With 4 of 8 rails slow it then took 1.9 to 3.2,
where the detour takes 2. A call is some 70 small messages, and takes 6 ms of processor time a rank against Gloo's 1.2. So it is now chosen only if it halves the busiest NIC's bytes.

## Finding the NIC

- **A ring's time can't name a host**, and if every rail is slow, no rail stands out. So there are exchanges between two hosts at a time (probes and surveys), and each call is also compared with its own past.
  The prototype probed with a dummy collective at fixed intervals, which names no host, and piles up if the NIC is slow enough. Now the next probe is ordered only once the last has been reported.
- **Shares by measured rates lost.** A small share is mostly latency, so it looks slow and shrinks. It fell to 1%, and never came back. A rail is well or idle.
- **The second best rail was a bad yardstick.** With `ahead`, the best rails wait, their shapers fill, and their next calls look quick. On a machine short of processors that rerouted 4 of 5 healthy steps. It is now the middle rail.
- **Limiting each rank's own calls in flight lost.** The well rails ran on to call 38. `ahead` counts from the last report of all ranks.

## Keeping it right

- Without the agreement on one call for the switch, Gloo aborts on a mismatch of sizes.
- A report tells of differing calls only after they were made, and by then a carrier may have summed a neighbour's piece of another kind. So each rerouted call first compares its signature within the host.
- In the prototype, 9 of 12 kills in a plain job left survivors disagreeing on which calls had completed. That is the native library's behaviour, and is why the promises need `Replica`.
- Reports that go through Driftsum fail in an aborted attempt, at different points on different ranks, while a replica's own NCCL calls must go on pairing up. So its inner dimensions agree through Gloo.
- A thread that is left behind with a broken group could make its report in a later attempt. Its calls are bound to the attempt.
- To end a Gloo group's waits, we let a receive time out, which closes its connections.

## The first measurements

The [second reading](#a-second-reading) has later figures for all of these.

**The first version made one native call at a time**, since that is easy to time. On our busy machine that cost 1.02. On 32 shared cores of an AMD EPYC, with two labs at once and a fifth of the processor time withheld by the host,
it cost 1.27 to 1.52 when healthy, 1.6 to 1.8 with a slow NIC, and 3.09 in the 8 x 8 case. Gloo runs two calls at once, and so hides each one's latency. Now we do too, and share the time out among the calls in flight.

The second version had one run of each case, one lab at a time, on the same kind of machine. The multiples below are as `benchmarks/rails.py` printed them. In the first row's run Gloo's three steps took 1,197, 1,097 and 1,019 ms,
so their mean flatters us, and the table in the documentation divides by 1,024 ms instead.

| | Gloo | healthy | the first slow step, and later ones | others |
|---|---|---|---|---|
| `all_reduce`, a tenth | 1,108 ms | 0.93 to 0.97; late ranks 0.93 | 2.55; 1.10 1.11 1.07 | moving 1.54; flapping 1.45; 4 of 8 rails 3.14, then 1.85 |
| `all_reduce`, half, outward | 1,024 | 1.01 | 1.41; 1.15 1.15 1.15 | |
| `all_gather`, a tenth, outward | 516 | 1.02 | 3.02; 1.22 1.21 | |
| `reduce_scatter`, a tenth, inward | 1,031 | 1.00 | 2.68; 1.16 1.15 | |
| TorchTitan | | 2.40 s | 3.45 s; 2.76 2.77 2.77 2.50 | Gloo's own run, and so its losses, didn't fit in the time |

**Misses, and what is not known.**
- The first slow step missed 2.5. Twelve calls at a tenth and 68 at 8/7 are already 2.47. The rest is about what the first probe's bytes take on the slow NIC, which it shared with those twelve calls.
  It now waits for them. On our busy machine the first row's step then took 2.34, and the next 1.15. The other collectives have not been run again.
- The 8 x 8 case overran its three minutes, with 17 cores busy, and left no figures. The first version took 3.50 2.41 2.43 4.69 2.53 2.50 4.66 2.50 2.55 there.
  At 50 Mbit/s on our busy machine, the last took 3.65 2.30 2.18 4.49 2.07 2.11: **a mean of 2.80, which misses 2.2**, and is worse than the prototype's 2.28 with larger buckets. So replacing recursive halving has yet to pay.
  At 4 x 4 its steady steps take 1.35 where their bytes need 1.33, and the mean is 2.12. What costs 2.1 at 8 x 8 is not traced. Seven senders may be overflowing a NIC's queue.
- No healthy step was rerouted without cause in those runs, but they had only about 30. The 1,000 that we aimed for have not been run.
- Under `Replica`, 102 kills at random moments, with random routes, left every commit's average and the final weights right, and every job ended on the native path.
  Only 14 to 34 of each job's 144 iterations were native, since a restart took most of a round, so some kills met the agent path. That was before the last changes to the monitor and the probe.
- The run of 100,000 calls through random switches did not finish on our busy machine.

## A second reading

### Why pairs was slow

With no NIC slow at all, pairs took 1.89 at 8 x 8. So the cost was in the exchange, and not in the detours. On 8 hosts x 2 NICs, which needs few processors, TCP's counters showed why:
seven senders at once overflow the receiver's queue of 256 KiB, and every call waits for some flow's tail loss. In healthy steps of Gloo, two steps each, under BBR:

| messages of | all at once, as before | receives posted in turn, one at a time | **sends in turn**, 1; **2**; 3 at a time |
|---|---|---|---|
| 32 KiB, `all_reduce`, 50 Mbit/s | 1.47 to 1.64 | 1.06 | 1.00; **1.01**; 1.01 |
| 43 KiB, as a carrier's are in the 8 x 8 case | 1.7 to 1.9 | | 1.00; **1.01**; 1.00 |
| 64 KiB, `all_gather` | 1.7 to 2.1 | 1.7 | 1.8; **1.7**; 1.8. Under Reno 1.02; 1.17 |
| 128 KiB, `all_reduce`, 200 Mbit/s | 2.5 | | 1.85; **1.48** |
| 171 KiB at 100 Mbit/s, with the same queue of 256 KiB | 1.8 to 2.2 | | 1.9 to 2.4; **2.4**; 2.5 |

Gloo sends only once the receive has been posted, so posting receives in turn puts a round trip before each message. We post them all, and let each send wait for the message of two turns before.
Partners by XOR were no better than by distance. NCCL schedules a batch by itself, and is given all at once.

**Large messages remain slow.** In the third row nothing was lost, and Reno was fast, so we blame BBR: it seems to pace each of the seven connections at the share that it last had. Cutting messages to 32 KiB would
suit the lab, but costs processor time by the byte, so we didn't. Recursive halving has only three connections, and might do better there. We did not build it again, since it needs a power of two, and 8/6 of the bytes.

The rest was the step in which the NICs change. Its first four calls scored 4 to 6 of the 7 points that order a survey, so twelve calls went the slow way and not eight. Only the first of a call's two rounds was timed,
and a call counted in full only at 8 times its usual. Now both are timed, and it counts in full at 5.5 times. The bar of 3 is unchanged. Our own first version of the turns also made a survey's two directions
wait for each other, which doubled its time.

### Faults

- **Under `Replica`, a host's rails could hang if they began to make different numbers of sums.** Each sum waited for all ranks of the block, and those with fewer were at the vote. Counting the sums before the
  groups were made caught only a difference that was there from the start. Now a sum waits only for its own group, and each body ends with a report, however few calls are in it. So a difference in number is a difference between two reports.
- **Stages of a pipeline on one host would deadlock** even with equal counts, in a plain job too: one stage's rerouted call waits for the other's, which waits for its gradients. Only groups with the same parameters now form a block.
- **In a plain job, a missing call still looks like a late one**, if all calls are alike. We know of no safe way out but a limit on time, so that is `timeout`, with a message that names the cause. A closing report at each vote
  would need all ranks to hold the same groups then, and Python frees them at different times.
- **A survivor of a kill could strand its neighbour**, by failing in an agreement, a report or a survey. It hung up only after a failed call, and not if the error was Driftsum's. The 17th of 34 kills showed it: see [failed-runs.md](../checking/failed-runs.md).
- Each abort left about a dozen threads and sockets behind, in a cycle that Python would seldom collect.
- On NCCL, a probe's timer would have begun before the earlier calls had ended. That was found by reading.

### Runs

The table in docs/rails.md comes from a 32-core AMD EPYC (Zen 3) that ran nothing else. But we ran up to four labs on it at once, to save time, and that was too many: its load reached 40.
Of three runs, the first overran our limit of 225 s and left no figures; its host was withholding processors. The other two, as the mean of the steps once a NIC is found:

| | first | second |
|---|---|---|
| healthy; late; the same with `ahead=12` | 1.02; 1.01; 1.00; 1.02 | 1.02; 1.00; 1.02; 1.00 |
| `all_reduce`: a tenth in, out; half in, out | 1.15, 1.15; 1.14, 1.15 | 1.16, 1.19; 1.15, 1.15 |
| `reduce_scatter` | 1.16, 1.16; 1.15, 1.15 | 1.15, 1.20; 1.15, 1.15 |
| `all_gather` | 1.21, 1.17; 1.21, 1.40 | 1.21, 1.22; 1.19, 1.22 |
| moving; flapping; 4 of 8 | 1.62; 1.58; 2.00 | 1.63; 1.56; 2.00 |
| 8 x 8, each step | 3.29 1.70 1.59 3.27 1.42 1.52: **2.13** | 3.21 1.75 1.43 2.87 1.57 1.51: **2.06** |

The 8 x 8 case's steady steps take 1.4 to 1.75 where their bytes need 1.14, and that is not traced. A call costs each rank 10 ms of processor time there, so its 64 ranks keep 7 cores busy. It was measured with 80 buckets:
a change of NICs costs the same however short the step is, so with 40 it would miss.

The rest ran on a 32-core Intel Xeon that others kept at a load of 35 to 350.
- `all_gather`, three times, one lab at a time: 1.14 to 1.16 in all four cases, and 2.30 to 2.34 for the first step at a tenth. So we put its misses above down to processors, and the earlier one at 250 Mbit/s too. That rate was not run again.
- 1,000 healthy steps, 200 of them with late ranks, had no switch and no survey. Their means were 1.03 without `ahead` and 1.07 with it, which ran while the load was above 200.
- TorchTitan, once: 2.96 s healthy, and 4.25 3.46 3.21 3.59 3.73 2.90 with the slow NIC. Gloo alone took 2.95 and 8.85. All 15 losses of the last rank were equal.
- 100,000 calls went through 27,506 random switches with every element right.
- 102 kills under `Replica` left every commit's average and the final weights right, and every job ended on the native path. 176 of their 840 iterations were native. Two runs failed before that: see [failed-runs.md](../checking/failed-runs.md).

Timings were taken before the last fix, which changes only what follows an error.

### Size

It has 1,780 lines, of which 1,180 are neither blank, comments nor imports. We had planned 700, without the return to the native path under `Replica` (290), groups with several ranks on a host, pairs, or CUDA's streams.
The second reading removed the counting of sums, but added more than that. We found nothing large to delete that isn't a row of the table or a promise.
