# How large are the frames of many calls at a time?

## The problem

A call was cut into a slice for each owner. So a bucket of 3.5 MB had frames of 437 kB on 8 hosts, and of 109 kB on 32, however fast the links were. A pressed deciding thread handles 72,000 pairs of frames a second
(one sent, one received), and 200 Gbit/s needs 57,000 of the first size and 229,000 of the second. Once that thread is full, the wait falls off a cliff. Slices could pair up, but only once, and only below 32 KiB.

## The rule

Among many calls the owners take turns, so a call need not have a slice for each. Its slices now double until they reach the size that the slowest host's thread has measured that it needs. They stop at twice what suits the NIC and its queue,
at 1 MiB, and where the host would move fewer than 10,000 of them a second. The order of additions doesn't depend on slices, so the bits are the same.

**Simulated,** in floors, with 0.74 s for each GB sent. The roofline is 1.09 for `shards-128`, with processors that take no time. These runs were made before the bound of 10,000 a second was added. With it, the two bold gains are 2.22 and 1.48.

| 8 NICs of 25 Gbit/s | cores | µs a message | 22c44a5d | doubling | and a stride between steps' owners |
|---|---|---|---|---|---|
| `shards-128` | 24 | 9 | 6.86 | **2.07** | 2.10 |
| | 24 | 4 | **1.23** | 1.28 | 1.29 |
| | 16 | 4 | 1.86 | 1.84 | 1.85 |
| 32 hosts in each of 2 groups, 60 buckets | 32 | 4 | 3.90 | **1.49** | 1.45 |
| the same with 64 hosts, and so several rows | 32 | 4 | 2.00 | 1.17, not kept | 1.13 |

So a thread that only just keeps up loses 0.05 floors, since larger frames take longer to end a step. `shards`, `shards-moving` and the gate's other rows with buckets stayed within its tolerance.

**In the lab,** on a quiet virtual EPYC whose 32 cores all hosts share, in turns: the mean waits in ms, and the agents' processor-seconds a GB. Each row includes those above it.

| `open-shards-4`, with | 4 hosts of 4 ranks, 80 buckets of 400 kB | 16 hosts of 1 rank, 40 buckets | 8 hosts of 8 ranks, 10 buckets |
|---|---|---|---|
| the roofline: bare TCP | 27, 28, 26; 0.81 | 134, 136, 130; 0.84 | 128, 128, 121; 0.83 |
| [results land](results-that-land.md) | 81, 83, 81; 1.91 | 263, 267, 244; 1.68 | 198, 205, 190; 1.46 |
| doubling, without the last bound | 76, 78, 77; 1.80 | 245, 252, 242; 1.57 | **216, 243, 229;** 1.39 |
| slices that are passed on land too | 72, 71, 69; 1.58 | 237, 243, 232; 1.47 | **394, 249, 202;** 1.44 |
| *another run:* 22c44a5d | 89, 101, 87; 2.01 | | 235, 245, 280; 1.56 |
| beyond 512 KiB only at 70 Gbit/s | 90, 83, 69; 1.63 | | **339, 302, 190;** 1.52 |

`shards-moving` over 7 steps took 388, 384 and 391 ms at 22c44a5d, and 380, 400 and 384 with the last row's build.

## What went wrong on 8 hosts

There a job is in one of two states: it sends 1.01 times the ideal bytes, or it sends 1.05 to 1.07 and takes up to twice as long. The bad state came in 1 of 15 jobs without doubling (that one at 22c44a5d), and in 10 of 15 with it. **Its cause is not traced.**
Two guesses were wrong. It isn't steps that start again with another size: bad jobs had 0 to 6 of those, and good ones up to 18. And it isn't frames over 512 KiB, as the last row shows.
The next suspects are slices that move between owners, and relays, once a frame is long beside the measured rate.

Those hosts' threads weren't full. They waited for a processor, which counts as a frame's cost. Hence the bound of 10,000 frames a second, under which nothing doubles in that shape, and probably not on 16 hosts either.
**The final rule has not been timed in the lab.** Nor have slices that are passed on been timed without doubling, so they are not cleared of a part in the bad state.

## What lost

[The patch](frames-in-a-stream.patch) has these as `K_NAME` variables, against f5a6f995.

| option | result |
|---|---|
| Doubling in groups of several rows | It gains as much. But such hosts have different neighbours, so one starved host would make them choose differently for good, and every step would start twice |
| A stride of 3/8 of a row between steps' owners | 0.04 floors on wide groups, and nothing on 8 hosts. On 6 hosts it would give every tiny call to one of two owners |
| Frames over 512 KiB for one large call | No frame changed in `ranks-256` |
| Only the measured need, without `FRAMES_A_SECOND` and `CHEAP_FRAME_BYTES` | Of 12 rows of the gate, `fast-moving` went from 1.048 to 1.062, and charged `fast` from 1.210 to 1.224. `queue-shallow` gained, from 2.65 to 2.39. Sizes would also follow a noisier figure |

`RELIEVING_FRAME_BYTES` stays too. A loop without workers counts its time on bytes as a frame's cost, so without a bound a starved host's frames would grow for ever.

## What is left

**A measurement can still make a step start again,** as it could before: hosts that open a step while the advertised need changes may differ about its size, and the smaller wins. Such a job on 8 hosts had up to 18 restarts among 5,120 steps of hosts, and most were about whether a call was alone.
Only sending several slices as one message removes that, since the sender then chooses alone. It would also serve several rows, and 16-bit floats, whose slices stop at 512 KiB because their partial sums are twice as wide.
