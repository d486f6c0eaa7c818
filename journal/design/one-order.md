# One order of frames, weak NICs, and shedding to a level

Figures are mean waits in floors, with the worst step's in brackets. They are simulated, with free processors and one seed, unless they say *lab*. Scenarios were cut to their first 2 to 14 steps,
and a figure moves by 0.01 to 0.03 with the seed. `short-64` is 64 hosts with two NICs of 150 Mbit/s, 7 MB, and moving stragglers. [docs/congestion.md](../../crates/protocol/CONGESTION.md) describes the result.
[one-order.patch](one-order.patch) has the options that lost, as `T_NAME` environment variables, against f132c304.

## The problem

An independent check found waits of 1.2 to 1.65 floors, and steps of 8, on clusters with hosts of three generations, hosts with 1 to 8 groups, and flapping NICs. It proposed 13 patches.
Several were special cases of one fault: every lane could hold a frame, so a NIC served its peers in turn, whatever their frames were worth.

## What each change gains

| change | by itself |
|---|---|
| Deal frames in one order, with no limit on the NIC | `generations` 1.21 to 1.19, `heavy-tail` 1.17 to 1.17, and `late-rank` *lost*: 1.05 to 1.07 |
| At most 8 frames in a host's own NIC | `heavy-tail` 1.17 to 1.14, `late-rank` 1.07 to 1.046, `short-64` 1.20 to 1.16 |
| Count a byte as sent for each byte received | A host that is both slow and late: 1.09 to 1.056 |
| With that, 3 frames and not 8 (we took 4, or 2 ms) | `generations` 1.20 to 1.11, `busy-hosts` 1.20 to 1.155, `heavy-tail` 1.14 to 1.115 |
| Speeds above 1, and counting a host's other groups | `busy-hosts` 1.24 to 1.22; `generations` nothing, until the limit came |
| Shed to the row's level, in place of the idlest of three peers | `busy-hosts` 1.18 to 1.16, `flaps-2` 1.20 to 1.16 |
| Find a slow NIC by its sisters, and invite five peers to it | `short-64` 1.15 to 1.10 |
| Silent NICs, and relays at once | `flaps-2` 1.56 (6.2) to 1.28 (3.1), with the order and the level in place too |
| Dial a silent NIC every 20 ms, and hedge what is caught in a slow one | `flaps` 1.157 to 1.134 |
| Three bugs in the above (see below) | `flaps-2` to 1.12 (1.3) |
| Tell a slow host of coming buckets, and ask it for no fan-out | `shards-moving` 1.064 to 1.052 |
| A large step's last commit ack on two rails | the worst step of `sizes` 2.3 to 1.6, in one seed, with other changes |
| A frame that can carry an ack jumps 0.3 round trips ahead | 4 to 18% fewer lone acks, and the same waits. At 1.5, up to 60% fewer, but `heavy-tail` loses 0.02 |
| Only a hard-pressed host sheds slices that are mostly gathered | 48 hosts with 8 fast NICs: 1.09 times the ideal bytes to 1.02, and 1.21 floors to 1.20 |
| Hold a NIC for slow after a relapse | One that is slow only inward stops flapping in every step |

A group's moves now share one message. We didn't measure that apart.

## In the lab

One run each, on a quiet machine of 32 cores, of a draft. "Off" is that draft with its new rules switched off.

| | off | own queue of 2 ms | 4 ms | 2 ms, frames 0.55 times as large |
|---|---|---|---|---|
| `heavy-tail`, 14 steps | 1.23 | 1.17 | 1.19 | 1.18 |
| `generations-moving`, 6 steps | 1.24 | 1.13 | 1.17 | 1.11 |
| `shards-moving`, 7 steps | 1.23 | 1.25 | 1.25 | |
| `fast-moving`, 9 steps | 1.37 | 1.38 | 1.41 | |
| `open-4`, ms | 165 | 178 | 175 | |
| `thousand-fast`, 8 steps | not done in 50 s | 2.40 | 1.49 | not done in 50 s |

So the order pays where the network is the limit, and not where processors are. For those hosts the limit now grows whenever the queue has run dry, and more acks ride on frames.
**Those two remedies came after this run, and have not been timed on a quiet machine.**

## What lost

| idea | result |
|---|---|
| Frames of half the size | The best simulated figures of all (`heavy-tail` 1.09, `short-64` 1.07), and no gain in the lab |
| Give results for a slower host a window by their share of its backlog | `generations` 1.18 to 1.11, but `moving` 1.054 to 1.075. The shorter own queue gains as much |
| Lane windows twice as large | `generations` 1.09, `busy-hosts` 1.24, and slow NICs' queues overflow |
| Rest a slow lane between frames | Nothing |
| The idlest of eight peers, with the old rule for moves | `generations` 1.5: everyone swamps the same host |
| Shed the next slices, and not an even spread | The same within 0.01 |
| Put the frames for a slow host first, or hold back its leaves | Within the noise |
| Fan-outs not first in the order | `heavy-tail` 1.14 to 1.20 |

We didn't build giving away the next steps' slices in advance. It had gained 0.015 in `busy-hosts`, and needs new states in the model of a slice.

## Wrong guesses

- **"A limit on a NIC can count acks."** Acks wait behind incoming frames. So both directions share one round trip, and only the one with more in flight is full. Each larger window cured one scenario by starving
  the other direction in another. Counting received bytes broke that tie.
- **"Three late lanes prove a slow NIC."** With shallow queues, lost packets looked the same, and the level then moved half-gathered slices without end: 3.1 floors became 5.4, with twice the bytes.
  Hence the pings, and the cost that repeats have when many hosts are behind.
- **"The steps of 2 to 3 floors that remain are TCP's back-off."** Only in part. A path was also called dead for a message on the silent rail. A spare lane passed for a second rail. And one long round trip put off the next round of shedding for a whole step.

## The gate's noisy rows

Three rows had too few seeds for a tolerance of 0.01, and changes elsewhere tripped two of them. `lossy` and `hosts-3` now have 12, and `queue-shallow` 4.
Before these changes `lossy` took 1.139 over 20 seeds, and `hosts-3`, charged, 1.091 over 16. `queue-shallow` took 3.02 over 2, and was not run over 4. [gate.txt](../../scenarios/gate.txt) has the present figures.

## What is left

- **A healthy NIC's queue can still overflow**, where a frame from every peer exceeds it and its host is the bottleneck. With 24 hosts and queues of 256 KiB, overflows fell from 3,500 a run to 100, but about one step in four still waits for TCP's timer, and takes 1.6.
  Invitations for any full NIC should cure that.
- **Fast NICs in one large group.** 64 hosts with 8 NICs of 25 Gbit/s took 1.22 (1.18 before), and 128 took 1.30, before the rule for hard-pressed hosts. We didn't run 512.
- In the lab, `shards-moving` and `thousand-fast` are short of processor time, which no order of frames cures.
- `simulated/shards-128`, which has one seed, went from 1.145 to 1.141, and then to 1.160 with the last changes. We don't know whether that is noise.
- **`simulated/ranks-256` got slower.** With its one seed it went from 1.142 to 1.088, and then to 1.185 with the last changes. Its bytes fell from 1.09 times the ideal to 1.04,
  so we suspect `HARD_PRESSED`. Try 1.0 for that first.
- `thousand` took 1.072 before the last changes. It wasn't run again, and keeps its older, looser mean in the gate.

## In the lab, against 2e0c33d

Floors, in three alternating runs on a quiet machine of 32 cores, with the worst step in brackets. Both builds gave the same bits. 08207ae has every other change of its time too.

| `benchmarks/table.py` | 2e0c33d | 08207ae |
|---|---|---|
| `shards-moving` | 1.32, 1.37, 1.22 (2.7) | 1.36, 1.34, 1.27 (3.2) |
| the same, in ms | 234, 265, 230 | 257, 260, 252 |
| `moving:12` | 1.065, 1.062, 1.078 (1.12) | 1.063, 1.057, 1.055 (1.08) |
| `generations-moving:6` | 1.23, 1.24, 1.24 (1.32) | 1.16, 1.16, 1.16 (1.18) |
| `busy-hosts-moving:6` | 1.29, 1.31, 1.31 (1.45) | 1.21, 1.20, 1.20 (1.31) |

**The main job has gained nothing, and its median is a little worse.** Its agents spend 4.3 processor-seconds a GB, as before, so the fixed cost of a small frame is what is left to cut.
