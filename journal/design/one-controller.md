# One congestion controller

Figures are mean wait over floor. They are from the simulator, one run each, unless they say otherwise. [docs/congestion.md](../../crates/protocol/CONGESTION.md)
describes the result, and [the-round-measured.md](../measurements/the-round-measured.md) has it in the lab and on separate VMs.

## The problem

Windows were the sum of an allowance, a cushion for long paths and a second helping for late hosts, with a jitter estimate beside them. Three
rules moved slices. That made 66 constants, of which 17 came from shipped scenarios and 3 from one network of VMs. Each new network had needed a new rule.

## The candidates

All four are in `ee0c518`, where environment variables choose among them. They share the estimator of speeds and the rules for duties.

| candidate | result |
|---|---|
| **A queue budget for each NIC, split by backlog** (Vegas, FAST) | `shards` 1.03, `shards-moving` 1.10, `fast-shards` 1.03; 46 random scenarios 1.11. Kept. |
| A delay target (Swift), `X_DT=10` | 1.13, 1.42 and 1.17. Any split of a NIC meets a delay target, so lanes kept whatever they had won, and each slice waited for its slowest lane. |
| Receiver credits (Homa, EQDS), `X_MODE=1` | Alone, `healthy` took 2.7. In an all-to-all the sender's NIC is as much a bottleneck as the receiver's, and 15 receivers' grants overflowed it. With the sender's window as well: 1.07, and random scenarios 1.17 against 1.12 at the time. |
| One window for a whole NIC, `X_MODE=2` | No gain on the first. Serving the longest queue first was worse: `slow-nic` 1.18. |

The losers were compared in the simulator only, and had less tuning than the winner. We had expected credits to win, since an owner's gather is an incast. But every packet
already tells the sender the receiver's backlog, which lets it work out its own grant.

| | before (`986d673`) | after (`0cfc3f5`) |
|---|---|---|
| `healthy`, `slow-nic`, `late-rank` | 1.03, 1.04, 1.06 | 1.03, 1.05, 1.05 |
| `moving-nics`, `moving`, `slow-host`, `slow-path` | 1.07, 1.09, 1.04, 1.15 | **1.09**, 1.10, 1.05, **1.17** |
| `shards-moving`, `fast-moving` | 1.14, 1.10 | 1.09, 1.07 |
| `lossy`, `rtt-20` | 1.19, 1.25 | 1.12 to 1.19, **1.35** |
| `simulated/ranks-256`, `simulated/shards-128` | 1.37, 1.14 | 1.22, 1.14 to 1.19 |
| random scenarios 1 to 60, on which we tuned | 1.11 | 1.11 |

So it is much simpler, and on the whole as fast: better with many groups, wide rows and loss, and a little worse in the three rows in bold.
In the lab, [four rows with slow links lost 0.02 to 0.05](../measurements/the-round-measured.md) over the round.

On 64 separate VMs with 1,024 ranks, one run each, it needed no rule for that network:

| | before | after | twice the budget | four times |
|---|---|---|---|---|
| healthy: 8, 16, 32, 64 hosts | 1.16, 1.10, 1.12, 1.14 | 1.19, 1.13, 1.11, 1.15 | 1.12, 1.11, 1.15, 1.15 | 1.13, 1.14, 1.17, 1.20 |
| late ranks | 1.23 | 1.23 | 1.23 | |
| 20 ms and 1% loss | 1.32 | 1.26 | 1.26 | 1.36 |

We took a budget between the first two.

## Options within the winner

| option | result |
|---|---|
| The budget follows the largest backlog of a burst, or what remains | Random scenarios 1.106 and 1.101. The second also needs no state. Kept. |
| Scale a lane's budget by its own NIC's speed, or by its delay against the best lane's | 1.106 both. Dropped. |
| A slice moves only if that saves three times the waste, or any time at all | `moving-nics` 1.096 and 1.085, others alike. The second has no constant. Kept. |
| Take the line rate from acks too | Bunched acks read 7.7 Gbit/s on a line of 5. Only arrivals count. |
| Hedge a stalled frame after 4 RTTs, not 16 | Worse: repeats displace new frames. |
| Windows of two and four times the size, on real sockets | `fast` 239, 244 and 254 ms, and `open-4` moved slices needlessly. |

## Wrong guesses

- **"Hedges need no budget."** No timed scenario missed it. Then the fault seeds found runs without end (3004228): before any frame had been timed, a message was hedged
  sooner than its ack could come, and so was each copy. The old budget had hidden that. Now a hedge waits for at least the base RTT, and each copy twice as long as the last.
- **"A NIC is full if its round trips are long."** An idle NIC keeps its last ones. So a host that had stepped out under `max_slowdown` looked slow for ever (seed 3008835).
- **"Frames can follow the measured rate."** Where the deciding thread is the limit, small frames lower that rate, which makes the next ones smaller. With processor time charged, a row of
  32 hosts with 8 NICs stayed at 12 KB. A least size of the host's rate / 10,000 breaks the loop: its third step takes 162 ms, against 825 without.
- **"The simulator is enough to choose a window."** On real sockets the new controller halved `open-2` and `open-4`, and slowed `fast-moving`. A large frame spends a millisecond in
  the workers, which no base RTT shows. The budget's least size now grows with the frame: see [worker-threads.md](worker-threads.md).
