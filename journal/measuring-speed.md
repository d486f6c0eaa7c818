# Knowing that you are slow

Figures are mean wait over floor in the simulator, one run of 3 to 12 steps each.

## The problem

Moving frames to the healthy NICs is not enough. A host with one NIC of four at a tenth still owns a full share of the
slices, and everyone waits for it.

| | `slow-nic` | `moving-nics` | `slow-host` |
|---|---|---|---|
| no shedding of slices | 1.33 | 1.39 | 1.96 |
| shedding by backlog alone, every speed taken as 1 | 1.15 | 1.19 | 1.33 |
| **shedding by backlog over speed** | 1.05 | 1.06 | 1.09 |

I had hoped that backlog alone would do, since it needs no estimate. It sheds too late: by the time that the backlog
shows the difference, the slow host has gathered half of its slices.

But a speed multiplies the whole backlog, so a false reading for a few milliseconds moves hundreds of slices, and each
move wastes the leaves that had come.

## Three estimators

All three presume that a NIC is healthy unless frames are waiting at it, and then compare what it moves with its peers'
peak. They differ in the evidence of waiting.

| evidence | `slow-host` | `late-staircase` (bytes) | what was wrong |
|---|---|---|---|
| most lanes' round trips are well above their far ends' usual (5ea3bfe) | 1.26 | 1.58 (1.16) | An idle lane keeps its last round trip. Once the far ends went quiet, idle hosts read as 0.1. |
| one-way delays, for each direction (6d3b4fe) | 1.07 | 1.48 (1.09) | The far end's usual delay lags behind a host that has just started, and token buckets hide the direction. |
| **every frame that comes says that its lane is slower than its sender's others, from two peers or more** (30e2bc9) | 1.09 | 1.38 (1.05) | |
| the same, smoothed over 256 frames a host and not 64 a NIC | 1.08 | 1.26 (1.02) | |

The third is nearly the prototype's, which I had thought I could simplify. Its virtue is that the sender compares two of
its own figures from the same moment, and that the evidence expires.

Two smaller lessons. The best single block of a NIC read 6% above its line rate, because of the token bucket's burst, so
that a healthy, full NIC read as 0.89; the peak is now the best of two blocks in a row. And a slice is moved only if four
or more leaves are still to come: with two, `moving` sent 1.042 times the ideal bytes, with four 1.023, at the same wait.

## `max_slowdown`

The slow host judges itself, from the same speed, and asks to be dropped after 300 ms over the limit. While it follows
the results it only receives, so it can't see that its way out is still slow. Hence a relapse within a minute keeps it
out for 10 s, then 20, and so on. In `max-slowdown` the others' steps took 1.03 to 1.04 times the floor while it was
slow, and 1.10 while it caught up.

## Steps of a few megabytes

The scenarios all have large buffers, and hid this. `slow-nic` with 4 MiB took 1.29, because nothing was shed.

| | 16 hosts, 4 MiB | 16 hosts, 1 MiB | 8 hosts, 2 MB |
|---|---|---|---|
| before | 1.29 | 1.43 | 1.54 |
| pauses between steps hardly count towards a NIC's peak | 1.10 | 1.39 | 1.34 |
| and the margin for moving a duty shrinks with the step | 1.07 | 1.31 | 1.32 |
| and a slow NIC regains its speed by bytes moved, not by time | 1.07 | 1.27 | 1.28 |

Regaining speed *only* by bytes was a mistake that two fault seeds found: under `max_slowdown`, a host that had been cut
off stayed out for good when the steps were tiny. Slowness now also fades over 5 s.

The smaller margin costs steps of 256 KiB something (1.36 to 1.52, of a floor of 4 ms).

On real processes one more case showed: two seconds after a NIC dies its lanes close, the evidence with them, and the host
read as healthy again. `no-common-rail` went from 1.15 to 1.67 at that moment. Closed lanes now count as stalled.
