# Slow paths in small groups

Figures are simulated, in floors. This continues [slow-paths.md](slow-paths.md), which had one group of all hosts in mind. *G at F* is twelve hosts in groups
of G, with one path at F of its rate. `scenarios/shards-paths.toml` and `pairs-paths.toml` have such shapes.

## The problem

In a sharded job a host has few peers, so one path carries a half or all of its traffic. At f7d8a68 `shards-paths` took 1.86 (1.64 in the lab), and its log showed
46 changes of verdict, all in the first second and none during a fault. Groups of two with a path at a tenth could take 10 floors for the rest of a run.
Relays are busy hosts too, so the bound is not 1: a linear programme gives 1.07 for groups of 3 at 0.1, and 1.18 for groups of 2.

| cause | cure | what it gave |
|---|---|---|
| Lanes that had once carried a relayed frame kept their round trip for ever, and outvoted the two live ones | count only lanes in use | `shards-paths` 1.59 to 1.34 |
| Each relay had a window of its own, so ten held more than the NIC's budget, and the slow path no longer stood out | one window for all of a peer's relays, in turns | to 1.16 |
| "Results ride on a mate's copy for free" is false with one mate, who then sends half as much again | ride only with two mates | to 1.09 |
| The wait for an answer ran on through the pause between steps, so a slow path was called dead. The back-off then hid it for 10 s | no answer is due for what left by relays | `slow-path` with 500 ms of compute, 1.80 to 1.12 |
| Over 32 hosts, only the few in line with both ends could relay | with few peers, any neighbour | 48 hosts 1.34 to 1.06 |
| Relays took turns however busy they were, so the troubled group finished at 1.07 and its relays at 1.27 | spare a relay that would finish later than the sender | 6 hosts in groups of 3, 1.27 to 1.20; three paths, 1.27 to 1.21 |
| What waits on the slow path itself is the last of a step to arrive | shrink its window by its lag | `slow-path` 1.122 to 1.102; 2 at 0.5 *loses* 0.04 |

## A mild cap

A path at a half only doubles the round trip, and the bar was three times.

| the verdict | 2 at 0.3 | 2 at 0.5 | 3 at 0.3 | `racks-shards:4` |
|---|---|---|---|---|
| each comparison against 3, with 1 ms added for noise | 1.43 | 1.91 | 1.19 | 1.08 |
| against 2 | 1.15 | 1.86 | 1.20 | |
| against 1.25 | 1.16 | 1.34 | 1.08 | |
| an average against 1.5, with the 1 ms as a least yardstick, for every host | 1.16 | 1.16 | 1.07 | **1.25** |
| **the same, only for hosts with at most four peers** | 1.16 | 1.16 | 1.07 | 1.07 |

We expected the bar to matter most, but the added millisecond did: it is a third of a healthy round trip. With many peers a low bar takes a shared uplink for slow paths,
and it isn't needed there, since other owners absorb a mild cap. Groups of 8 at 0.3 take 1.03 either way.

**On real processes the low bar misfired at first.** A host that is short of processors has paths that lag by chance, and `open-shards-4` took 1,686 ms with it against 1,245 with no
verdicts at all. The simulator can't show that. So a verdict is now checked against what the kernel has yet to deliver. `slow-path` took 1.129 in the lab before the work on processors, and 1.15 to 1.16 after it. This check was the cause: see [drawn-scenarios.md](drawn-scenarios.md).

## How long old lanes count

With one peer, idle lanes are the only evidence that the NIC is slow and not the path. Forgetting them after 16 round trips had a pair with a slow host probe all the time (1.04 to 1.19).
Keeping them for 5 s hid a slow path that came after a slow host (one step of 4.1). Now they count while the NIC is *believed* slow, which ends when it moves at full speed again. That
step takes 1.2, and 26 scenarios are level on average (1.134 and 1.132). That still hid a path that slowed *while* the NIC was slow: see [drawn-scenarios.md](drawn-scenarios.md).

## What lost

| idea | result |
|---|---|
| No verdict: clock relays by their acks | Not built. A relay acknowledges only the first hop, so its lane always looks quick, and healthy jobs would relay too |
| A fixed fifth of the window on a slow path | `slow-path` 1.104, but 2 at 0.3 from 1.16 to 1.36 |
| Leaving the stuck queue out of a host's backlog | `slow-path` 1.111; no gain beside the smaller window |
| Never riding on a mate | `slow-path` 1.12 to 1.24 |
| Skipping relays that have a slow path of their own | three slow paths 1.26 to 1.45 |
| Sparing a relay that would finish later, even for a host's only peer | 2 at 0.1 from 1.21 to 1.26: there is no other way round |
| Sparing one that would finish at 0.9 of the sender's time | mean of 17 scenarios 1.216, against 1.205 at the same time and 1.218 never |

Where relays are scarce we stay up to 0.2 above the bound: three paths at once, or three to six hosts in all. But the bound itself is then up to 1.8 floors, and most of the drawn scenarios' worst steps are of that kind.
