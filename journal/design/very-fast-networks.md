# Steps that last a few milliseconds

Simulated with 4,096 ranks on eight NICs of 25 or 400 Gbit/s a host, steps with stragglers took 1.7 to 3.4 floors, where
the lab's slow networks give 1.1. Every figure here is **simulated**: wait over floor, for 280 MB, with
`--delay-us 5 --jitter-us 5 --burst-us 0`. Each is one step of one run, and differences under 0.05 are noise. A job's
first step is left out, since no rate is known in it. [simulator.md](../../testing/sim/README.md) has the full-size results.

One row of that job shows it all, in a minute: `scenarios/simulated/ranks-256.toml`. Even its healthy steps took up to 1.97.

| 32 hosts, two steps each | 25 Gbit/s: healthy | stragglers | 400 Gbit/s: healthy | stragglers |
|---|---|---|---|---|
| before (65a73c2) | 1.97, 1.31 | 1.79, 2.18 | 1.78, 1.52 | 1.94, 3.36 |
| after (915e95a) | 1.11, 1.07 | 1.19, 1.27 | 1.13, 1.14 | 1.23, 1.18 |

## 1. A frame on every lane was an eighth of the step

A lane may always have one frame in flight, and a host has 31 x 8 lanes in its row. The [frame's size](frame-size.md)
counted the mates but not the rails. With 256 KiB, a round trip took 2.7 ms of a step of 22, and a NIC that fell to a
tenth had 26 ms of frames in its queue. Rails now count, down to 64 KiB. That alone took stragglers at 25 Gbit/s to 1.27.

## 2. A millisecond was the whole step

At 400 Gbit/s a step lasts 1.4 ms. A lane's window allowed 1 ms for jitter, so most of the step was in the network's queues
before a slow NIC could show. Nothing was overdue within 2 ms, and lanes were surveyed three times a step. A NIC's peak
needed 10 ms of traffic, which never came.

The jitter now sets all of the first three, and a host that moves more than 4 MiB in a millisecond measures it
(`links/jitter.rs`). Slower hosts, which is every real one so far, keep the millisecond. A peak's block also ends at 8 MiB.
And a host may save up a repeat for each lane: with 64, the end of a step waited for slow NICs to drain.

The simulator has no scheduling noise unless told, so each rule was also tried with `--jitter-us 200`. That alone adds
about a floor to a step of 1.4 ms.

| the jitter, at 400 Gbit/s with 64 KiB frames | stragglers | healthy, with noise |
|---|---|---|
| 1 ms | 5.18, 2.43 | 2.21, 2.19 |
| 3 times the scatter of the frames' round trips (a0f44f4) | 1.48, 1.33 | 3.84, 4.03 |
| 5 times, unless the NICs are busy | 1.61, 1.39 | 3.30, 3.52 |
| the same, rising only slowly | 1.58, 1.58 | 6.61, 4.24 |
| **twice an idle lane's round trip, or the scatter if that is more** | 1.20, 1.21 | 2.39, 2.23 |

I landed the second row too soon, and it was wrong both ways. Queues scatter too, so it fed on itself. And TCP delivers in
order, so under steady noise every frame waits for the unluckiest before it, and round trips are long but smooth.

With that noise, steps with stragglers took 5.3 and 4.3 before all this and take 3.1 and 3.2. With 30 µs, it was 3.0 and 3.3
and is 1.45 and 1.39. A job's first step got worse under the heavy noise, from 4.2 to 4.7.

## 3. Moves that wasted more than they saved

Meanwhile, hosts had become quicker to shed slices, which suits rows of 16. In a row of 32, a slice that lacks only the late
hosts' leaves still lacks enough to be moved, and then everyone sends theirs again.

| stragglers | 25 Gbit/s (bytes) | 400 Gbit/s (bytes) |
|---|---|---|
| as in narrow rows | 1.33, 1.40 (1.16) | 1.49, 1.54 (1.37) |
| a host that is only somewhat slow wastes at most 12 leaves | 1.22, 1.19 (1.02) | 1.30, 1.38 (1.10) |
| **and in wide rows, equally fast hosts shed only for a tenth more backlog** | 1.22, 1.26 (1.02) | 1.18, 1.31 (1.02) |

It costs `hosts-23` 0.8%.

## What is left

With stragglers, the floor is the time that the worst host, with three slow NICs, needs to receive the result. So whatever
time passes after the last call until results flow is lost for good. A result has four to six hops, and in some row each hop
leaves a late host, whose NICs hold a frame or two for every mate: 0.6 to 1.2 ms a hop at 25 Gbit/s. In a trace of 512 hosts
that took 1.51 floors (25.6 ms, with an early form of these rules), the worst host received at its full rate from 9 ms on, but had
by then lost 6 ms. The last frames on slow NICs and the commit took another 2.

Propagation, which the floor ignores, is not the cause: six hops are about 50 µs, or 5% at 400 Gbit/s.

On 128 hosts in rows of 32, with most late ranks coming at the same moment:

| | 25 Gbit/s | 400 Gbit/s |
|---|---|---|
| with the rule of a0f44f4 | 1.39 | 1.61 |
| and repeating a frame after 4 round trips, not 16 | 1.38 | 1.58 |
| and giving a slow lane a frame from further back in the queue | 1.40 | 1.62 |
| and also taking an idle lane's round trip from its far end | 1.36 | 1.59 |
| with the jitter as it is now | 1.32 | 1.48 |
| and frames of 32 KiB | 1.25 | 1.62 |
| and frames of 16 KiB | 1.23 | 1.63 |

I had expected slow NICs to be what holds the first results up, but the three rules against that gained nothing. Smaller frames
help at 25 Gbit/s, and were not taken, because a real agent is limited by its processors and pays for each frame. Not tried: a
limit on a whole NIC's frames in flight, so that not every lane has one. That would shorten each hop with frames as they are.
