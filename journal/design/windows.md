# How much a lane keeps in flight

Figures are mean wait over floor in the simulator (`driftsum sim SCENARIO --steps N`, 3 to 12 steps, one run each), unless
they say otherwise. Differences under 0.02 are noise.

## The problem

Whatever is in a NIC's queue when the NIC slows is stuck there, so a lane should hold as little as it can. A prototype
fixed that at 12 frames a NIC. But a fixed window can't fill a path with a real round trip, nor a fast link between two
processes that wait for a processor now and then.

## The choice

`window = allowance + in_flight x (1.25 x bare round trip + 1 ms) / round trip`. By Little's law the second term is what
is on the path itself, so each lane keeps just its allowance waiting in queues. It needs no estimate of the rate, and
when a NIC slows, the round trip grows and the window collapses within one. A very fast host
[measures its jitter](very-fast-networks.md) in place of the 1 ms.

## What went wrong with it

**Twice, a queue was taken for the path.** That feeds on itself: a larger window makes a longer queue.

1. Each lane had its own bare round trip, and lanes whose first letter was a frame under load took 8 ms for it. They
   got two or three frames to the others' one, and every slice waited for its slowest pair: `healthy` 1.18. With one
   figure for all of a peer's lanes, 1.03.
2. To follow a path that gets longer, the figure crept up with each small letter sent while the host had no frames in
   flight. But a late host has none in flight while everyone else fills the queues. Together with the detours that
   [slow-paths.md](slow-paths.md) describes, `thousand` had 34,000 overflows and steps of 1.63. Now it is the least of
   the last 20 to 40 s, and a new peer is pinged before there is any queue.

**Whole frames made windows bistable.** A lane with one frame in flight worked out 1.4 and stayed at one; its twin with two
worked out 1.6 and stayed at two. Varying the rounding from frame to frame took `unequal-nics` from 1.15 to 1.11 and
`late-all-but-one` from 1.10 to 1.06.

**And a wait for a processor was taken for the path.** On real processes, one host of 16 was often 300 frames behind by
mid-step, and the simulator never showed it. A log of every packet had bare round trips from 0.1 to over 10 ms, where the
kernel's own figure was 0.012. Each of our samples includes waking two processes, and the only ones with empty queues were
taken during start-up. So windows differed between a path's two directions, and the smaller one starved. Pinging peers
between steps would have had the same fault, so the agent now passes on the kernel's least round trip. That took about
7 ms off `healthy`. The kernel keeps its figure for five minutes, so a path that gets longer is noticed that late.

## The starved direction: three attempts

Receipts wait in the opposite direction's queue, so a full way out throttles the way in of the very host that is the
bottleneck.

| | `healthy` | `late-rank` | `slow-host` | `slow-path` | `hosts-2` | `late-staircase` |
|---|---|---|---|---|---|---|
| round trips alone | 1.03 | 1.08 | 1.12 | 1.95 | 1.11 | 1.51 |
| one-way delays, so that the reverse queue counts as path (6d3b4fe) | 1.08 | 1.08 | 1.09 | 1.97 | 1.02 | 1.54 |
| **a second helping for a peer whose queue is well above the mean** | 1.03 | 1.06 | 1.09 | 1.22 | 1.11 | 1.38 |
| the same, with later smoothing of speeds | 1.05 | 1.05 | 1.08 | 1.22 | 1.08 | 1.26 |
| and a wider window for a NIC's less busy direction (548d8dd) | 1.05 | 1.06 | 1.13 | 1.21 | 1.72 | 1.24 |

One-way delays were the principled answer, and I expected them to win. They lost for two reasons. Lanes no longer shared
a NIC evenly, and a slice waits for its slowest lane. And a token bucket hides the direction: on the slow path a frame
showed 0.05 ms on its way out and 5 ms on the way back, because the bucket refilled while the sender waited for its
receipt. Widening the starved direction overflowed queues with few hosts.

The second helping is given only on a peer's good lanes. Given on a slow NIC too, it cost `thousand` (at a quarter of its
size) 1.32 against 1.18 without any. Given only where a lane is as quick as the sender's usual one, it never reached a
slow host: `slow-host` 1.10 against 1.08, and `slow-path` 1.39 against 1.14.

The second helping was first a whole allowance, which among 3 or 4 hosts is several frames a lane, and overflowed queues. Over 81
simulated cases with 3 to 6 hosts the mean was 1.210, with half an allowance 1.158, and with **one frame** 1.154. `slow-path` is
the same with all three.

Frames a NIC: 30 gave `healthy` 1.08 and 7% more bytes in repeats, 12 gave 1.03 to 1.06, and 8 and 4 gave 1.03. It is 8.

## Receipts that ride on frames: a gain only in the simulator

The simulator sent a receipt of its own for every frame. If one side holds a single receipt back until its own next frame
leaves, the two directions fall into step, and from then on each frame carries the last one's receipt (0dcc389). Simulated,
93% of receipts vanished, and `healthy` sent 1.013 times the ideal bytes for 1.019. On real processes nothing changed: 521.6 ms
against 520.2. An agent handles about four frames a turn, so five receipts in six were riding on frames already. I should
have counted the packets first.

## Windows that size themselves

[On VMs](../measurements/separate-machines.md) a lane needs several times its allowance, and gets a cushion that goes by its bare round trip.
I tried four rules that would find the need by themselves. *Jittery* is 16 simulated hosts at 200 Mbit/s, with round trips
of 2 ms and `--jitter-us 10000`.

| | jittery | `healthy` | `moving` | `hosts-2` | 64 VMs | 128 VMs |
|---|---|---|---|---|---|---|
| no cushion | 1.26 | 1.03 | 1.07 | 1.06 | | |
| **a cushion by the bare round trip** | 1.07 | 1.03 | 1.07 | 1.04 | 1.21 to 1.24 | 1.23 to 1.26 |
| count a lane's scatter as path | 1.13 | 1.04 | 1.08 | 1.13 | | |
| the same, twice over | 1.18 | 1.14 | 1.16 | 4.2 | | |
| grow while the least recent round trip shows no queue | 1.26 | 1.03 | 1.07 | 1.05 | | |
| grow while the NIC is below its peak rate | 1.26 | 1.03 | 1.06 | 1.06 | | |
| try a larger window, and keep it if it brings 4% more (3d433a7) | 1.20 | 1.11 | 1.12 | 3.1 | 1.16 | 1.19 |

The jittery figures are from builds shortly before the commits. Queues scatter too, so scatter feeds on itself. A path that
delays in order always shows a queue. And a NIC's peak is held down by the very window that it should correct.

Probing is the real trade-off. It was the best on the VMs, in one run each, where queues are deep and some hosts are
slower than others. But a host always gains a little by taking its neighbours' share, so windows grow unequal or overflow a
short queue, and a slice waits for its slowest lane. Probing only where the bare round trip is long might have both, and is untried.

## What remains

A NIC that is slow one way only costs both directions. With 16 hosts the others make up for it (`nic-one-way` 1.04), but
among 3 hosts such a step took 1.4.
