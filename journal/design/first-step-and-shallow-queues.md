# Frame size: in a first step, and under shallow queues

**The mechanism for shallow queues that this page describes has been removed:** [shallow-queues](shallow-queues.md) says why, and what replaced it. [first-calls](first-calls.md) traces what remained of the first step.

Figures are waits in floors, simulated unless they say *lab*. *Charged* is `driftsum sim --cores N`. The lab's machine had two to five times as
many runnable processes as cores throughout, so its times are good only for large differences between runs that were made in turn.

## The first step

A call's frame size is fixed when it begins, from the rates measured by then. A job's first calls all began before there was any. On fast NICs
they got frames of 8 to 48 KiB, where 256 to 512 suit. The deciding thread then limited the rate that was measured, so frames grew only
threefold a step.

The lab's logs showed a second cause. In the first step of `shards-moving`, hosts began a call again with smaller frames 4,955 times, in 10,240 calls. Some
had chosen before any rate was known, and others a moment later, from a first and much too low estimate.

| option | verdict |
|---|---|
| the link's nominal speed | The lab's links all say 10 Gbit/s, and a cloud's NICs say nothing about their allowance. |
| a burst as lanes come up | Not built. A sample takes 128 frames, and only large ones show a fast NIC's rate: 64 MB a NIC, which takes 20 s at 25 Mbit/s. It would have to grow in rounds, just as the job's own traffic can. |
| begin the call again with larger frames | Not built. "The smaller size wins" needs no agreement, and a second rule beside it would. |
| **slow start: one call at first, and two more for each that completes** | Chosen, for jobs with buckets. It has no state, and reuses the bound on calls in flight. Starting with two gave 1.24 for 1.23. |
| **with no rate known, cut a call into at most 2,048 slices** | Chosen, for single calls. 1,024 gave 1.22 for 1.26 on `fast`, but would double the first frames of `thousand`, whose queues hold no more. |

| | first step: before | after | later steps |
|---|---|---|---|
| `fast`, charged for 8 cores | 2.07 | 1.26 | 1.21 |
| `fast-shards`, the same | 2.14 | 1.23 | 1.21 |
| `simulated/ranks-256`, healthy, 32 cores | 169, then 44 and 16 | 11.6 | 5.7, from the second step |
| `simulated/shards-128`, the same | 45 | 5.4 | 2.95, from the second step |
| `fast-shards`, lab, ms | 18,444 | 2,491 | 2,100 to 2,300 |
| `fast`, lab, ms | 580 | 510 | 270 |
| `healthy` with 280 MB on its 250 Mbit/s | 1.03 | **1.14** | 1.02 |

The last row is the price of guessing that large calls go over fast links: their frames overflow the queues once.

**What remains on real processes seems to be memory.** `fast` has the right frames now, and its first call still takes twice as long. `thousand` on 64 hosts
took 1.16 times as long in its first step with 8 ranks a host, and 1.03 times with one rank, over the same lanes. So dialling isn't the cause. We infer page
faults, but have not profiled them.

## Shallow queues

With 64 KiB a port, `queue-shallow` took 2.7. Fifteen peers with one frame of 25 KB each overflow it, whatever their windows.

| the budget's cap | frames | healthy steps and those with a slow NIC, mean | lab, ms a step (drops in 8 steps) |
|---|---|---|---|
| as usual | 25 KB | 2.7 | 1,200 (3,500) |
| a quarter | 8 KiB | 1.78 | |
| a quarter | 6 KB | 1.47 | |
| a quarter | 4 KiB | 1.42 | |
| an eighth | 25 KB | | 1,140 (3,727) |
| an eighth | 12.5 KB | | 740 (3,880) |
| an eighth | 8 KiB | 1.50 | 830 (3,051) |
| an eighth | 6 KB | 1.06 | 1,160 (648) |

With deep queues the lab took 640 in the same sitting. A shorter probe timeout did not help: the slow steps lose 400 ms, which is what a segment that is lost twice costs.

**The simulator and the lab disagree.** Simulated TCP waits 400 ms after a second loss, where Linux often doesn't. And on a crowded
machine small frames are dear: agents took 7.5 processor-seconds a GB, against 4.1. There the finished mechanism cut drops from 2,400 to 330, but took
2,100 ms against 1,400; in two more sittings, as long as before, and 1,760 against 1,240. We first chose the size that ends the loss (3b2c414), since that cost is still under one core a host. **That was wrong.** On a quiet Zen 3 it took 1.748 floors against
f7d8a68's 1.581, with an eighth of the drops and half as much processor time again. So frames now stop at 12 KiB, which takes 1.50 in the simulator. [The round's measurements](../measurements/the-second-round-measured.md) have the lab's figure.

### When to shrink

| option | verdict |
|---|---|
| whenever TCP resends much | `lossy` went from 1.13 to 1.50: four times the frames meet four times the losses. |
| only above 3% of bytes, which random loss seldom reaches | Right in the simulator. **But Linux resent only 0.2 to 2%** in the same scenario, since it has a congestion window of its own. |
| if any neighbour asks, as for rates | Not built. One bad cable would quarter the frames of a whole job. A majority decides. |
| **try it, and give up if half the frame size doesn't halve the loss** | Chosen. The trial's one slow step still cost `lossy` 0.03 to 0.06, so loss on paths of over 1 ms doesn't count. Random loss on shorter paths does pay for trials. |

The two halves of this page met once. The frames of a large first call overflow even deep queues, and smaller ones would then seem to have cured that.
So loss doesn't count while a host has far more in flight than it assumes a queue to hold.

`queue-shallow` now takes 1.05 to 1.09, free or charged, and with queues of 128 KiB 1.04 against 1.87. `rtt-20`, `jitter`, `other-job`, `racks-slow-uplink` and
`fast` with 0.1% of loss keep their frames, and their times within the noise.
