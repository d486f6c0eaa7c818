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

## A fourth kind of evidence, for a host that slows as a whole

Its peers' word comes on frames, which wait in the very queue that they tell of. With all NICs at a tenth, a simulated host
among 8 noticed after 135 ms, and had gathered for that long. Now it also counts as full when most of its own lanes take longer
than their far ends' usual, which it sees after 35 ms. This is the first estimator again, but only over lanes with frames in flight.
Over 120 simulated cases the mean went from 1.131 to 1.124. On real processes, `moving-nics` went from 1.070 to 1.063, a slow NIC among
3 hosts from 1.198 to 1.181, and `healthy` stayed. This evidence alone did as well in the simulator (1.125), but a host that only
receives has none.

## The backlog was counted wrongly, and margins hid it

I ran 20 kinds of fault on 10 simulated clusters of 3 to 24 hosts, and traced the worst. With a NIC of two at a tenth, the slow
host kept a sixth of its slices, though it had no time for any.

| | mean of the 200 | a slow NIC among 3 hosts |
|---|---|---|
| before | 1.154 | 1.41 |
| a slice may move though fewer than four leaves are to come, in a row that has no more | | 1.26 |
| and a backlog counts only frames that cross the network | 1.125 | 1.18 |

It had also counted each slice's own row sum and result, which made a host with a full share seem 15% busier than it was.

Shedding had needed a lead of 10% and four slices, from the days of noisy speeds. But when every NIC must be busy for the whole
step, a host that loses 10 ms to the scheduler never catches up, unless it sheds. With a lead of 2% and one slice, `healthy` on real
processes went from 528.9 and 527.2 ms to 520.2 and 520.0, with no more bytes. The simulator, which has no scheduler, showed
nothing. The 2% then went too. That was too much for rows wider than 16, which sent up to 1.37 times the ideal bytes, so
there the 10% is back ([very-fast-networks.md](very-fast-networks.md)).

## How wide a row is

The mates of a late host take over its fan-out, and in a grid they also send row sums, so in rows of 8 they have 1.18 buffers to
send where the floor allows 1. Simulated, on 33, 40, 50 and 64 hosts:

| least width | healthy | slow NIC | host at half speed | late host | mean of six kinds |
|---|---|---|---|---|---|
| 8, the square root | 1.076 | 1.108 | 1.211 | 1.208 | 1.156 |
| **16** | 1.074 | 1.099 | 1.126 | 1.159 | 1.122 |
| 32 | 1.111 | 1.153 | 1.188 | 1.206 | 1.183 |

This made a membership test fail, and the fault was membership's: among two or three rows, a host could learn the outcome of a vote
before its own row had finished, and leave without telling the others. Those waited 70 ms for the flood.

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
