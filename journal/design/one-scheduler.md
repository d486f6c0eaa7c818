# One scheduler a host

Figures are mean wait over floor in the simulator, one run each, unless they say otherwise. *Half* is `shards-moving` cut down
to 8 hosts, for 13 steps.

## The problem

Each call had its own queues, its own account of its peers' loads and its own frame size, and sending a frame looked through every
open call. With 8 groups of 80 calls the agent's thread was always busy, and the top of its profile was that bookkeeping. But it was
not only processor time. The simulator charges none, and still gave `shards-moving` 1.9 and `fast-shards` 1.28:

- Only 64 calls of a group could be under way, so a fifth of the leaves could not be sent ahead while a late rank was awaited.
- Duties were balanced within each call. A call of 200 kB has one slice an owner, so there was nothing to balance.
- Every call of that size was cut into frames of 8 KiB, and had seven acknowledgements of its own.

## What replaced it

| | now |
|---|---|
| queues | one for each peer, across all calls and groups (`transfer/scheduler.rs`) |
| backlog | of the whole host, in bytes. Each packet says what its sender has queued for the receiver, and the sum of those is the receiver's inward backlog |
| calls under way | all 4,096 that a rank may have made |
| memory for a result | reserved when a rank here calls. Until then a step costs only the frames that have come, so the allowance "on trust" and its replays are gone |
| acknowledgements | of all groups in one message, at most every 2 ms, but at once for a group's last step (`acks.rs`) |
| frame size | [by the NIC's rate](frame-size.md#frames-of-a-millisecond), and a small call has fewer owners |

## Which group goes first

The plan was the oldest call first. But hosts see their ranks' calls in different orders, so one would work through group 0 while
another works through group 3. No slice completes, and the leaves pile up in their owners' memory. I did not build that.

| order between groups | half |
|---|---|
| equal bytes, by start-time fair queueing (1da6a45) | 1.25 |
| **the least lead: leaves sent, less results come back**; of the next 8 groups in turn | 1.10 |
| the same, of the next 4 | 1.14 |
| the same, without results going ahead of all leaves | 1.10 |

With equal shares, a host with two slow NICs spent its way out on leaves of groups that were waiting for late ranks, and its way in,
which was the bottleneck, stood a third idle. The lead is a signal that needs no message and no threshold. It also lets a tiny call
pass another group's buckets, with no rule about what is tiny.

## Whose backlog

A host knows only the calls that its ranks have made or whose frames have come. Adding up each call's load would therefore make a late
host look idle, and an early one busy. What peers have queued for a host doesn't depend on what that host knows. The price is that
the figure is a round trip old, even one's own, and that made the loop unstable:

| shedding | `healthy` |
|---|---|
| every half round trip, closing the whole gap | 1.39 |
| every 1.5 round trips, closing the whole gap | 1.03, but in `fast` hosts passed 250 of their 267 slices to and fro |
| every half round trip, closing a third of it, and at most three round trips' worth | 1.03 |
| **every 1.5 round trips, closing a third of it** | 1.03 |

A limit on the bytes shed in one round added nothing to the damping, and cost `slow-host` 0.02.

## What failed

- **Owners that rotate by the number of slices.** It looked like the even way to spread small calls. But ranks that make different calls
  find out only because they send slice 0 to the same owner. With my rotation they could each talk to hosts that ignored them, and the
  step hung where it should have failed. Seeds 119 and 927 showed it, before it was on the main branch.
- **Windows in proportion to the queue**, `share = queued / max(sender's backlog, receiver's)`, in place of the extra frame for a peer
  that is behind. It won on `hosts-3` (1.07 against 1.12), `rail-slow` (1.06, 1.14) and `late-rank` (1.04, 1.05). It lost on half
  (1.22, 1.10), `no-common-rail` (1.18, 1.10) and `late-staircase` (1.34, 1.27), because a slow host that owns nothing has short
  queues and needs its lanes full. With no share below the equal one, the mean of 16 scenarios was the same as before, 1.093.

## Wrong guesses

- I expected to need frames that carry slices of several calls. Fewer owners for a small call, and one write for all that a lane
  takes in a turn, left nothing for them to do.
- I expected larger frames to speed up `shards`. On a quiet machine, 25 and 50 kB took 984 and 976 ms. The agents and ranks were
  busy polling, because answers that come 1 ms apart looked like a run of tiny steps.
