# The worst steps

Figures are from the simulator (`driftsum sim --random SEED`), in floors.

## The problem

Means of 1.1 hid single steps of 3 to 27. Over 398 random scenarios, the 99th percentile of steps was 2.89. We guessed that the floor was just too low for
such steps, and so derived [two tighter ones](../../docs/internals/lab.md). Over those it was 2.81 and 2.28. So the guess was mostly wrong.

## The ten worst

These are from seeds 1 to 60, with the new controller and before the fix below. The causes are read from each step's faults, and only the second was confirmed by a fix.

| seed, step | floors | what happens in it | cause |
|---|---|---|---|
| 27, 16 | 5.7 | a host's way out falls to a tenth in mid-step, while another is late | 1 |
| 7, 9 | 5.1 | the path within a group of two hosts is at a fifth | 2 |
| 42, 14 | 4.3 | a host falls to a tenth in mid-step, with one NIC slower still | 1 |
| 51, 11 | 3.5 | both NICs of a host are slow, in groups of two, and its rank is late | 3 |
| 15, 5 | 3.2 | a host falls to a tenth in mid-step | 1 |
| 42, 6 and 7 | 3.0, 2.9 | slow NICs and a late rank on one host, in a step of 61 ms | 3 |
| 37, 3 | 3.0 | a host falls to a tenth in mid-step | 1 |
| 1, 10 | 2.9 | the only NIC of a host falls to a tenth in mid-step | 1 |
| 1, 3 | 2.7 | not traced | |

1. **A whole host slows in mid-step.** The floor lets it send its input and fetch its result while it is still fast. We can't know to favour it, and the slices that it has half gathered must be gathered again. Not fixed.
2. **A slow path within a group of two.** A path was judged against its ends' other paths, and there were none. Six of the eight worst steps in the 398 runs were of this kind, or in groups of three.
3. **A late rank on a slow host.** The wait counts from the last call, so a small error in the balance of the whole step is a large part of it. Not fixed.

## The fix for the second

With no other path, the yardstick is the time that the lane's bytes would take at the line rate. If the path is slow by that, frames are relayed through hosts outside the group. The
relays then give it others to compare with, so if the host itself is slow, the verdict is taken back.

| seed | worst step before | after | mean before | after |
|---|---|---|---|---|
| 393 | 26.0 | 3.6 | 1.82 | 1.16 |
| 379 | 22.2 | 2.3 | 1.50 | 1.16 |
| 82 | 11.2 | 2.7 | 1.72 | 1.23 |
| 109 | 10.2 | 6.4 | 1.20 | 1.14 |
| 172 | 7.5 | 7.5 | 1.05 | 1.04 |
| 7 | 5.1 | 3.2 | 1.14 | 1.14 |

It costs up to 5% more bytes in those runs, and `hosts-2` and `hosts-3` are unchanged.

## What is left

The 99th percentile is still far above the aim of 1.8: see [the-round-measured.md](../measurements/the-round-measured.md). Besides the first and third causes, shallow switch queues overflow, and a
step then waits for TCP's timer (15 floors in a step of seed 59). The controller takes no notice of loss. Frames of 8 KiB didn't cure that, since one for each of 15 peers is already too much.
