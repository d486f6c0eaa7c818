# Silence is counted in rounds, and the checks notice slowness

**The problem.** At f7d8a68, 19 simulator seeds failed, and fresh ones failed at about 1 in 135,000. Fixing them one by one had not
lowered that rate. So we traced all 19.

| seeds | cause | real? |
|---|---|---|
| 7 | The accuser was the one cut off. A round had a majority for an instant, and `patience` then ran on the accuser's own clock. An accusation could not be withdrawn, and its victim had 30 ms to report. | yes |
| 1 | Under `max_slowdown`, a cut of 87 ms was taken for slowness. | yes, and common: 45 of 2,000 aimed seeds, and 2 of 8 runs on real processes |
| 2 | A restarted rank was told its predecessor's `Departed`. | yes |
| 6 | The simulator's TCP backed off for minutes, where the agent's breaks after 2 s. | no. The simulator's change removed these, not the detector |
| 2 | A rank was restarted as the job ended. Half of a job died, with all neighbours of a voter that was needed. | documented; and yes |
| 1 | No packet fitted in `patience`. | yes, and **still open** |

The fixes didn't converge because the evidence was stale by design, so each only widened a race. And evicting a silent host hung on the
clock for late ranks, which a silent host can stop, so each stall got one more way to start that clock.

## The detector

**Options.** Go on patching; or never store an accusation. We chose the second: [safety.md](../../crates/protocol/SAFETY.md#why-it-makes-progress) has
the rules. A round's number is a clock that runs only where a majority is in touch, and the proposer reads it as it proposes. That took
about 250 lines and 20 rules out.

| simulated | before | after |
|---|---|---|
| needless evictions in 60,000 seeds of `cuts` | 28 | 0 |
| a paused host is out, with a `patience` of 2 s, at 64, 1,000 and 4,096 hosts | 2.31, 2.40, 2.60 s | 2.12, 2.15, 2.13 s |
| messages of the mean host for that, at 1,000 | 1,085 | **1,462** |
| bytes that it sends for that, and for a killed host | 116 and 40 KB | 77 and **59 KB** |

On real processes, one run each, side by side at a load of 100, the gap for a paused host fell from 2.83 to 2.56 s in `pause`, and from 2.75 to 2.63 s in `heal`.
The gaps for kills and for a paused rank stayed within 40 ms.

**Three promises are weaker.** A silent host may go after 3/4 of `patience`, and not 7/8. It may go while only a minority of ranks waits. And a
late rank behind silent hosts goes after twice `patience`.

With the agent's TCP modelled, 5 of 30,000 seeds evicted a reachable host. In the one that was traced, both ends held lanes that the other had
forgotten, and neither wrote to them for 10 s. Now a dead path's lanes are written to at every timeout.

## Stepping out

The scheduler's estimate is quick, and a stall sets it to 0. The operator's verdict on a NIC is sound, and slow.

| a host steps out on | a host at a tenth is out after | what fails |
|---|---|---|
| the estimate, with guards against outages | 0.4 to 0.5 s | 45 of 2,000 `blips` |
| the estimate, while a NIC is named | 4.0 s | nothing that the checks of the time could see |
| the same, but named after 3 windows and not 12 | not measured | 3 of 400 `slowdowns`: a verdict stands while nothing moves, and a blip then finishes the job |
| and the rates of the last 3 windows must agree | 0.6 to 1.1 s | 1 of 96,000: those windows may be seconds old |
| **and only windows since the suspicion count** | 0.6 s with two NICs, 1.1 s with one | 4 of 744,000: two faults of the check, and two hosts that had only a slow peer to compare with |

A host used to come back when its estimate had been forgotten. In 11 of 96,000 seeds it never was. Since that was only a timer in disguise, it is now a timer.

## Would the checks notice slowness?

They did not. With "a late rank is never dropped", 1,400 seeds and all 50 regression cases passed, since faults end within 30 s and recovery could
take 90 more. Now [a standstill needs a cause](../../testing/sim/README.md#cause-for-a-wait). Seed 88 catches that mutation, and seed 9 an eviction after twice
`patience`. Recovery gets 30 s, and a drop for slowness needs a warning and a magnitude.

- We first planned a deadline for each straggler. That needs the protocol's own rules on who is blocked. "Nothing at all happened, though it could have" needs far fewer, but
  misses a job that crawls.
- **A wrong guess:** that silence could expire a second after its host is back. 59 of 256,000 seeds said no. A proposal can linger with a proposer that is cut
  off, and Paxos may still choose it. Lateness doesn't expire while any voter is away, and we don't count that as a fault. The rank was late for a whole `patience`, and its host has wedged since. So the step can't
  complete in that view anyway, and any proposal may already name the rank. It costs that rank one rejoin.
- The new rule showed that a one-way cut lost no acks in the simulator, so a deaf host was heard for ever.
- Every regression case now names marks that its runs must reach. Two that did check a mark had stopped guarding anything: no host stepped out in them, and the
  mark came from a pause in the last iteration. For cases from the days of replay, whose branch is gone, the marks show only the circumstances.

## The sweeps

Each ran on up to 64 VMs, as `driftsum sim --family F --seeds N..M`, with at least half of its seeds in `cuts`, `blips` and `slowdowns`.
[failed-runs.md](../checking/failed-runs.md) has every failure.

| N, in every family | seeds | failed | faults of the protocol |
|---|---|---|---|
| 100,000,000 | 736,000 | 240, most from drafts of the new checks | a host that never came back; old windows |
| 110,000,000 | 1,536,000 | 8 | a host could not be replaced after it had reported; a result was discarded after a missed view |
| 120,000,000 | 1,584,000 | 2 | turning to further voters, which was new, let a deaf host put off its eviction |
| 130,000,000 | 1,760,000 | 2 | a host started 3 s late, bound to a stale proposal |
| 140,000,000 | 840,000 | 4 | of two hosts in the sum, the healthy one stepped out |
| 400,000,000 | 5,000,000 | 5 | two faults that cost time, and two of the checks: see [the-last-open-seeds](the-last-open-seeds.md) |
| 500,000,000 | 5,000,000 | 3 | a needless `QuorumLost`, a host that stepped out within the limit, and a storm of relayed messages; all are fixed |
| 600,000,000, with gaps | 4,359,500, when its 69 core-hours were spent | 3 | a replacement was not told that the run had failed (two seeds, fixed); one seed is open |

For the discarded result we first proposed to call that rank no survivor. The second reader refused, and the right fix took three lines.
The reader then feared that a missed view might forget the group, and with it the cut. We were about to add a rule against that. But the case that we wrote first
passed: nobody reports on a group that has an absent rank, so it is never forgotten. That reason is now in docs/safety.md, and a mutation guards it.

Two regression cases under `max_slowdown` came to take 120 and 40 s of a core. A profile is flat, with no checker among its first 30 functions. Each case now has 600 runs
and not 300, and each run moves every frame of many seconds of traffic. We found nothing to save, so their four batches run side by side, in 49 and 18 s on a busy machine.
