# Many hosts on few processors: pausing between turns, and the least frame

Figures are single runs on a quiet VM of 32 AMD EPYC (Zen 3) processors, from [the log of runs](../measurements/processor-runs.md).

## The problem

`thousand-fast` puts 125 agents and 1,000 ranks on 32 processors, and took 1.5 to 1.75 floors. The profile is flat. Its cost is in packets and wake-ups: a step has
300,000 frames, 190,000 lone acks and 185,000 turns, and the same pattern costs as much in 160 lines of C. Bare TCP in a ring costs a sixth.

## Letting packets gather

An agent that waits for a processor longer than it runs now sleeps a little before each turn. A prototype of that helped here, but its series of changes had made
`shards-moving` worse, and nobody knew which one did.

| sitting 1, floors | `shards-moving` | `thousand-fast`, steps 3 to 8 |
|---|---|---|
| f7d8a68 | 1.386, 1.218 | |
| the new scheduler, with no pause | 1.214, 1.234 | 1.41 to 1.62 |
| and without commit acks on two rails | 1.218, 1.233 | |
| or with NICs judged over 64 ms | 1.235, 1.232 | |
| **or with the pause** | **1.385, 1.341** | 1.24 to 1.34 |

So it was the pause. My first guess was a feedback: it was a share of the round trip, which it lengthens. But a share of the time that the frames in flight keep the NICs busy
still took 1.347, and 1.679 when doubled. That was far too much for a fraction of a millisecond. **The loop read one datagram from each rank in a turn**, and each call is
one, so a late rank's 80 buckets came in at one a pause. With all of them read (8304a92), no pause, the pause and twice the pause take 1.262, 1.264 and 1.232 (sitting 3).
The agents' processor time there no longer falls either, so they may simply have stopped pausing; I did not count the pauses.

Twice the pause was also a little better on `thousand-fast` (1.450 against 1.476, and 1.473 against 1.526), so it is a quarter of that time, and at most 4 ms (0491f33).

## Frames that shrink because they are small

A host that is short of processors measures a lower rate, so its frames get smaller, which makes it shorter still. Steps 1 to 6 took 1.657 floors; with frames of at least 16 KiB 1.466,
and with 24 KiB 1.504. A floor that applied only to busy hosts would have made hosts disagree on the size, and start steps again. So it applies to all, as long as a frame takes at most 2 ms.

That made a fourth special case in the frame's size, so it is one rule now: as small as suits the network, but no smaller than the processors can afford (e93990e). The rule of three frames
a lane went. With numbered acks `fast` takes 1.276 with frames of 512 KiB, and 1.286 with half that.

A last sitting set both constants, from few runs. At 5,000 frames a second in place of 8,000, `fast-moving` takes 1.303 and 1.320 against 1.336 to 1.379, for an eighth less processor time. And with 22 KiB,
steps 1 to 8 of `thousand-fast` take 1.410 against 1.506. So anything from 16 to 24 KiB is close, and the larger frames leave more processor time spare. All its steps were run only with 16 KiB: 1.371.

## What failed

| | |
|---|---|
| few peers at a time: rows of 8, so that most bytes go to 7 peers | 1.520 against 1.526; with frames of 24 KiB, 1.498 at a sixth less processor time. No ring was built for healthy steps: only 2 of the scenario's 23 are |
| huge pages for inputs and results, and prefetching in sums | within the noise: 1.657 and 1.682 with, 1.766 without in a disturbed run |
| agents in the real-time class | `thousand-fast` 2.166 against 1.506; `shards-moving` level |
| workers for frames of 25 kB | one late rank alone, once they have started: 1.15 against 1.28. But `shards-moving` 1.552 against 1.235 |

## What is left

A healthy step of `thousand-fast` takes 1.7 to 1.8 floors, since the agents alone need 33 processor-seconds for a step whose floor has 22. Stragglers spread that work out.

`shards-moving` is lost in steps with a floor of 64 ms, which take 1.7 to 1.8. They inherit the 70 ms by which any step of `shards` exceeds its floor. One late rank with nothing else
going on takes 1.25 there, as at f7d8a68, and 1.10 if the whole lab runs in the real-time class. So that part is the wait for a processor after a wake-up.
