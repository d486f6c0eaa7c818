# One rule for the scheduler

Figures are mean waits in floors, simulated unless they say *lab*. `NAME:9` is a scenario's first 9 steps, and a bare number is
`driftsum sim --random` with that seed. [The measurements](../measurements/the-second-round-measured.md) have the final figures on real processes.

## The problem

At f7d8a68 `slow-nic`, `moving-nics`, `slow-path` and `thousand` were 0.02 to 0.06 slower than a round before. Over all of its 15 steps,
`thousand` took 1.20 in the lab: the 1.14 in the README was from its first seven.

**Our guess was the estimate of a host's speed, and it was wrong.** Given each host's true speed, `slow-nic` went from 1.050 to 1.052,
`moving-nics` from 1.087 to 1.080, and a step of `thousand` from 1.322 to 1.321.

What found the causes was an account of the busiest link, now `driftsum sim --account`. In `thousand`, the floor is set by a host with two slow NICs that
must receive one buffer. Its way in was 99% busy: the result was 101% of a buffer, but it also took in **20% of leaves and 6% of rows' sums**. It was
doing work that anybody could have done.

## The rule

**A host that would finish last does only what nobody else can do, and does that first.** `collective/transfer/rule.rs` has its comparisons, and
`testing/sim/tests/one_rule.rs` counts the bytes that a slow or late host moves. Each cause below was a way of breaking that rule.

| cause | cure | what it gave |
|---|---|---|
| A slow host shed its *last* slices and gathered its first, so it fell behind on results with nothing left to shed | shed the next slices | `moving-nics` 1.073 to 1.056, worst step 1.15 to 1.09 |
| Half-gathered slices never moved, and while a late rank is awaited every slice is half gathered | a slower host sheds them too | a quarter-size `thousand` 1.34 to 1.18, for 3% more bytes |
| A host at 0.55 stayed its column's contact | avoid contacts under 0.72 | `thousand:7` 1.132 to 1.099 |
| Shedding the next slices, a third at a time, kept a host at a tenth supplied with leaves for three long round trips | under 0.6 of a peer's speed, shed all at once | seed 131 (23 hosts) 1.217 to 1.110; `slow-host` 1.085 to 1.067 |
| A slow host's slow NICs idled, since a lane was used only while its own peer's queue was long. At 0.55 they are a tenth of its bandwidth | use them, without hedges, while the frame would arrive before the host's other work ends | 64 hosts with one that is both slow and late 1.114 to 1.061; `moving:12` 1.063 to 1.053 |
| Backlogs counted an owner's own results, which it never receives. In a group of three that doubles what gathering seems to cost | subtract them | groups of three with a host at half 1.113 to 1.083; `hosts-3` *lost* 0.01 |
| Three frames of 125 KB filled a queue when there were few peers | at least six | `slow-path` 1.166 to 1.120 |
| The outward backlog left out frames in flight, which near the end are all of it; last leaves waited behind results; hedges and trial frames loaded the bottleneck | count them; leaves first; wait | about 0.01 each |
| One commit ack waited in a slow NIC's queue | send it on two rails | the commit at 512 hosts, 3.2 ms to 0.7 |
| A dead NIC's lanes break after 2 s. It then passed for idle, and its host's speed drifted back to 1. The simulator showed this only once its TCP timed out as the agent's does | a NIC with no lane counts as full | `no-common-rail` 1.12 to 1.05, and its last step 1.25 to 1.05 |
| The top row never changed | [move it](moving-the-top-row.md) | `racks-slow-uplink` 1.34 to 1.13 |

The fourth row was our own doing. The first cure made jobs of many hosts with one very slow host worse than before, and only the drawn scenarios
showed it. The price of the whole is bytes: `thousand` moves 1.10 times the ideal, and moved 1.06.

## What lost

| idea | result |
|---|---|
| No speed estimate: only equalise backlogs | `moving-nics` 1.205 against 1.089; with the cures, 1.104 against 1.052. Feedback alone lags by several round trips |
| Pull: deal out only the next 6 to 16 round trips of work | 1.087 to 1.102 against 1.072. It was emulated; claims by message were not built |
| Results always before leaves | 1.095. It strands half-gathered slices on the slow host |
| Leaves first across buckets too | slower in all five lab runs of the sharded jobs, since many buckets then complete at once |
| Shed all at once whenever slower, or below 0.72 | mean of 11 scenarios 1.101 and 1.096, against 1.095 below 0.6 and 1.097 below 0.5 |
| Windows of more than a frame for peers with more than the usual backlog | `late-rank` 1.054 to 1.046, but 64 hosts on two rails 1.094 to 1.161 |
| Avoid contacts under 0.85 | 64 hosts 1.098 to 1.118 |
| Half the margin for delegating, or six candidates | `late-rank` 1.052 to 1.046 for either, and 1.051 for both. We took that for noise |
| One-way delays, and a speed for each direction | one seed 1.19 to 1.12, another 1.13 to 1.28 |
| Frames of 16 KiB for `thousand` | a third fewer bytes of headers, and the same wait: 1.108 against 1.105 |

## What is left

- **A NIC that is slow one way slows the other way too**, since a lane's acks queue behind its own frames. In seed 124 a host whose NIC is slow
  only outward receives at 55%, and four steps take 1.6 to 1.7. Acks would have to leave by another rail.
- A host that is both late and at 0.55 must be busy both ways from its first moment to its last. `thousand`'s three such steps take 1.15 to 1.2.
- When a whole host falls in mid-step, its link is busy throughout, and the physical floor knew beforehand. `benchmarks/unseen.py` reports those steps apart.
- With a late rank every NIC is full once it has come, so filling and draining three hops can't be hidden: 1.05 with free processors.
