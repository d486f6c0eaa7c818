# Naming a slow NIC by the frames that it has just carried

This replaces the rule for NICs in [telling-the-operator](telling-the-operator.md). Figures on real processes are from the lab, on a shared machine of 32 cores
at a load of 40 to 80, with the job and any busy loops held to the cores named by `taskset`.

## The problem

The old rule wanted frames for most neighbours to queue three times as long as at the host's best NIC, by each lane's smoothed round trip. It failed both ways.

- **It named healthy NICs.** An idle lane keeps its last round trip, which keeps frames off it, so the NIC looked slow and moved little. Three separate rules discounted
  such figures, and still 3 of 64 simulated runs of `moving` named a healthy NIC. The drawn scenarios showed how common it was: 154 of 358 warnings were false.
- **It missed slow ones.** A wait for a processor adds to every lane's round trip, so three times is out of reach on a busy host. In a newcomer's trial a NIC at a tenth
  took 23 s to be named, and under HSDP at 5 Gbit/s it never was. Nor was one at 40%, or one that lost 3% of its packets.

## The measure

Each lane counts the bytes that it has delivered, and the integral of its bytes in flight. Their growth in one window gives the mean round trip of just that window's frames.
Nothing can be stale, since a lane that carried nothing has no figure, so two of the three rules are gone. The third is the router's own, and routing is unchanged:
the gate's rows `moving`, `moving-nics`, `slow-nic`, `slow-path`, `shards-moving` and `shards-paths` are the same to three decimals.

A lane's *lag* is its time in queues over that of the other lanes to the same neighbour. The table has the median over neighbours, from recorded samples of 160 ms.

| lag, measured by | healthy NICs, 99th percentile | HSDP, a tenth of 5 Gbit/s: median | 1 Gbit/s, 24 busy loops on 4 cores: a tenth; 40% |
|---|---|---|---|
| the bytes that TCP has not acknowledged (`SIOCOUTQ`), every 10 ms | 3 to 10 | 2.3 | 31; 4.5 |
| round trips, against the busiest other lane | 1.3 to 1.6 | 1.6 | 6.1; 1.8 |
| **round trips, against all other lanes together** (later runs) | 1.07 to 1.13 | 1.25 to 2.1 | 5.6 on 2 cores; not recorded |

**I was sure of the first, and built it.** The kernel's figure leaves out the waits for a processor, and it is the best on a host that is swamped. But under HSDP most samples
find every socket empty, and a delayed ack leaves whole frames in a healthy one. A round trip includes those waits, but they are the same on all lanes to one neighbour, and there
is a sample for every frame. It also needs no system call, and works under RDMA and in the simulator. I had also guessed that HSDP was short of processors. Its round trips
were under 1 ms: it just asks little, about 400 to 700 Mbit/s of each NIC, and the slow one still had 500.

The busiest lane was a poor yardstick, because it is often busiest for having been quickest. In one drawn scenario all eight NICs of a host lagged behind it at once.

Nor may the yardstick be the whole window's frames. While a job trickles, lone frames all take the quickest lane, and the others carry only bursts, so healthy NICs seemed to lag by 1.5 to 2.
That showed in only one of 360 drawn scenarios (314), but there in 26 false warnings in 4 runs; the old rule gave 23. A lane is now compared only with the samples in which it was in use, and there are none.
The lags in the table are from before that change.

Since healthy NICs are so close to 1, the bar could fall from 3 to 1.25. Each vote adds ln(lag / 1.25) to a sum, and at most a third; the NIC is named at 1 (a CUSUM test).
A mild fault so takes longer, and one bad window names nobody. The NIC must also carry a tenth less than the busiest. With one bar for both directions a NIC at the edge "recovered"
after 8.6 s and was named again, so it now has to come within half the margin.

## Who votes

| tried | what went wrong | now |
|---|---|---|
| only the lanes in use in this window (not built) | at the end of a step those are the lanes to slow hosts | a vote stays open until most neighbours agree |
| every neighbour (not built) | those of a group that seldom calls never vote | those that get an eighth of the bytes of the second busiest |
| an eighth of the busiest | where hosts work in pairs, one voter named both ends: 9 false warnings in 120 drawn scenarios | the same |
| every lagging lane accuses | `rail-slow` named the 4 healthy NICs beside the 12 slow ones | it abstains if the far NIC's other lanes are slower still |
| any lane abstains then, even one that keeps up | only stalled lanes were left to vote: 18 false warnings in a run of `queue-shallow` | only a lane that lags |

## Loss

TCP makes up for a loss of 3% almost wholly: the NIC moved 96 of 99 Mbit/s. So no measure of speed finds it, and this is a second measure, with the same voters and verdict.
Only a sender knows what it has resent, so each link report has a byte for it. Counting packets that arrive out of order would have needed no message, but one loss makes
many of those, so the figure would mean nothing. Loss counts only if the host's other NICs have far less, since loss everywhere is congestion. That must be their mean: their median is often 0, and named healthy NICs in 7 of 12 seeds. Loss never makes a host step out.

## Results

| simulated | warnings | false |
|---|---|---|
| drawn scenarios 1 to 120, 10 steps each, before | 358 | 154 |
| the same, after | 231 | 8 |
| drawn scenarios 1 to 360, after | 715 | 15, in 6 runs |
| `moving` with `--cores 2 --machine-cores 32`, 12 steps: 64 seeds, and 32 again with the last change | 576; 288 | 0; none missed |

In five of those six runs the host had only one neighbour, and in the sixth both of its two neighbours were slow on that rail. The first 10,000 seeds each of `slowdowns` and `blips`
passed before the last change, and the first 6,000 after it. The drawn scenarios ran before far NICs abstained; until then they counted as votes for the NIC.

| real processes | named after |
|---|---|
| HSDP, 4 x 2 ranks, a tenth of 5 Gbit/s, 16 cores, 0.9 and 1.3 s an iteration | 1.0 and 1.2 s |
| the same at 1.5 or 1.6 s an iteration, four runs, three of them with the last change at a load of 125 to 170 | **not in 9 or 10 iterations** |
| the same with NICs of 3 Gbit/s, 1.6 s an iteration, with the last change | 1.2 s |
| a tenth of 1 Gbit/s, 6 hosts on 2 cores with 24 busy loops | 0.6 s |
| 40% of 1 Gbit/s, on 4 cores with 24 busy loops; with the last change, at a load of 140 | 0.8 s; 1.0 s |
| 3% of outgoing packets lost, 1 Gbit/s, on 4 cores with 16 busy loops | 2.4 s |
| 3% of incoming packets lost, 100 Mbit/s, 8 MiB every 0.8 s | 6.5 s |

To repeat: `cargo test --package driftsum-sim naming`, `./x python tests/test_status.py`, and `driftsum sim --random SEED --steps 10 --log warn`.

## What is still not named, or named wrongly

- **A slow NIC that carries all that is asked of it.** In the HSDP runs that missed and were recorded, healthy NICs peaked at 370 Mbit/s, and the slow one had 500. In the simulator a NIC at a tenth is named while the
  processors can fill 0.1 of each NIC, and not at 0.075; the old rule missed it at 0.25. It costs the job nothing then. But that includes 8 NICs of 100 Gbit/s behind an agent that moves 50:
  only loss would show there. The speed that a link has negotiated (`/sys/class/net/*/speed`) would be the next thing to read.
- **Which end of a link is slow, for a host that has exchanged frames with only one other.** It names its own end, and so does the other.
- **Where queues overflow all the time,** TCP's timeouts can make a healthy NIC lag by chance. Two simulated runs of `queue-shallow` named one.
- A NIC of a host that only receives, since a lane is timed by what it sends.
- Neighbours of a host whose NICs are all slow may also call their paths to it slow, as they did before.

## An estimate that stayed at 0

[An earlier sweep](../checking/failed-runs.md) saw the router's estimate of a host stay at 0. That seed no longer shows it, even at the commit that followed. In 6,000 `slowdowns` seeds I marked every NIC that
was idle and still near 0 after 3 s. Most had no lanes, which is right, or were updated next after a long pause. One cause was a fault, in 10 seeds: while a rail's rate was unknown, the estimator
returned before it forgot anything. That is fixed. Whether it was the cause in that sweep is not known.

## What that means for `max_slowdown`

With `max_slowdown` set, a host withdraws its ranks from the sum once it has been over the limit for at least half a second of traffic. It always logs a warning
first, which names the NIC and its rate. In simulation, a host at a tenth of its speed is out after 0.6 to 1.1 s. A host whose NICs are all slow is named only below a third
of their rate, so there a limit under about 1.6 acts as 1.6. Each NIC counts by what its rail can do on other hosts, and rails within a factor of 3 of the fastest count alike. So a rail that is slow everywhere may get a
warning, but takes no host out. And it takes two other hosts in the sum to tell which one is slow. If half of a host's peers are degraded, it may name its own sound NICs, and step out.

A host that is paused, or cut off altogether, doesn't count as slow. `patience` deals with that case.

## A NIC that routing spares

**The problem.** `test_it_follows_moving_stragglers` missed one or two of its 20 slow NICs in some runs. Each is slow for three steps, or about 2.5 s.
We logged every sample of five runs of `moving` in the lab, and replayed them through the rules.

Routing lets only a few frames at a time through a NIC that it takes for slow. That hid the fault in two ways:

- A vote waited for three quarters of 15 neighbours, and most of them carried no frame on that rail. One vote took up to four windows, and a verdict takes three votes.
- The queue was short. A NIC that carried 26 Mbit/s beside 195 showed a lag of only 1.5, which counted for half a vote.

So better routing made naming worse, and the misses came with processors to spare. We had suspected [the rules for recovering NICs](recovering-nics.md) and the agent's polling. We did not bisect, so which change used up the margin is not shown.

**The rule.** While routing spares a NIC, a vote closes once four neighbours have cast it, and all four must agree to accuse. If the NIC lags at all, the vote weighs by how little it carries.
Routing's opinion alone names nothing: it spared a healthy NIC 21 times in one run of `healthy` on three cores.

| on the same samples | old rule | new rule |
|---|---|---|
| slow spells named, of 130 | 128 | 130 |
| from being spared to being named, three runs on all cores: mean | 1.01, 0.85, 1.00 s | 0.61, 0.61, 0.60 s |
| the same: worst | 2.14, 2.31, 2.54 s | 0.97, 1.29, 1.22 s |
| on three cores and on five: worst | 1.88, 1.60 s | 1.71, 1.41 s |
| healthy NICs named, in these and six runs of other scenarios | 0 | 0 |

The two halves of the rule were not measured apart. A host with fewer than five neighbours gains only from the second.
We did not try sending more frames through a slow NIC, since that would cost steps time for the sake of a report.
