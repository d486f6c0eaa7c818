# Tighter floors, and what they don't excuse

The worst simulated steps of `--random` scenarios took 3 to 27 floors. We guessed that most had a loose floor: a host that slows in
mid-step, a slow pair of hosts, or a late host with a slow way in. **That guess was mostly wrong.** [docs/lab.md](../../testing/lab/README.md#two-further-floors)
has the two bounds that came of it, with their proofs. An independent check found no hole in those, and two corners in the code, both fixed.

## Each suspect

| suspect | is the floor loose? | what was done |
|---|---|---|
| latency | By one one-way delay. A second hop can overlap with other bytes' first. | in the tight floor |
| a late host with a slow way in | Only because the order of the sum is fixed. In any order it could take in one partial sum beforehand. In ours it needs one for each level of the tree. | in the tight floor |
| a slow pair | Only in a job of two or three hosts, or where the other hosts are slow too. Elsewhere a relay costs little. | in the tight floor |
| a way in that slows in mid-step | Hardly, for a library with foresight: sum along a chain that ends at that host, and serve the others later. So no bound on every step can be much higher. | the blind floor, which bounds the worst place for the fault |
| a way out that slows in mid-step | Hardly, even without foresight: every host could send its own contribution first. We send results in between. | nothing |

Two other bounds were considered, and not built. One was a cut in time between a host that is slow outward early and another that is slow inward later,
which needs two faults in one step. The other started from the bytes that had really moved when the fault began. But a NIC's counter can't tell results
from partial sums, and a slow library would raise its own floor.

## Figures

`driftsum sim --random SEED` for 398 of the seeds 1 to 400 (two had not ended), with the congestion control of 06435da. Wait over each floor, in 7,562 timed steps:

| | physical | tight | blind |
|---|---|---|---|
| mean of the runs | 1.123 | 1.120 | (no bound on a mean) |
| 99th percentile of steps | 2.89 | 2.81 | 2.28 |
| steps above 1.8 | 246 | 224 | 160 |
| worst step | 26.8 | 26.8 | 26.8 |

So the two bounds explain about a third of the steps above 1.8, and none of the very worst. Of eight of those that were looked at, six have a slow pair
inside a group of two or three hosts (seed and step: 393 and 3, 195 and 18, 379 and 15, 82 and 2, 109 and 8, 172 and 15). Hosts outside the group could have
relayed. A bound that forbade such relays would have excused these steps, but it would describe our library, and not physics.

## Is a floor ever beaten?

At first, yes: the physical floor in 139 of 7,960 steps, and the other two in 146, by at most 20 ms. I had not expected that of the old floor. An idle token bucket passes
80 KiB at once, even with `--burst-us 0`, and a host has up to eight. `--least-burst-bytes 0` now removes that.

```sh
driftsum sim --random SEED --burst-us 0 --least-burst-bytes 0
```

With that, **no step beat any of the three, in 6,000 steps of 300 scenarios.** The closest was 1.008, which is what headers cost. They include all 41 scenarios
in which a floor had been beaten, and the rest are mostly those that simulate soonest.
