# How can a host that freezes while all compute cost nothing, and a short pause stay free?

**The problem.** Nobody probed until a step waited, so the limit for silence began only then. In a sharded job the other shards finished their sums meanwhile. The attempt could then
not be [carried over](repeat-the-sums.md), and every replica computed again. A host that froze 3 s before the sums of a 6 s iteration cost 8.4 s.

**The decision** has three parts, in a job whose `silence` has a limit of its own. [SAFETY.md](../../crates/protocol/SAFETY.md#why-it-makes-progress) has the exact rules.

1. **Know early.** Each host probes the next host with members in its row or its column, four times a second. An overdue ack starts the same rounds as ever.
2. **Act late.** A silent host is left out only once an open step has it among its hosts, and then at once. Before that, its silence stalls no run, and gives no place to a spare.
3. **Keep the attempt.** While a host has missed two rounds, no host acknowledges the attempt's first sum across replicas. The data still moves.

## Figures

`python benchmarks/frozen_host.py`: 16 real hosts on loopback, 8 replicas of 2 shards, 6 s of computing. These are the seconds between the two commits round the fault, in three runs each.
Old and new ran side by side, on 32 cores at a load of 38 to 69.

| a host | 22c44a5d | now | it is left out |
|---|---|---|---|
| is healthy | 6.14, 6.20, 6.24 | 6.14, 6.16, 6.18 | by neither |
| freezes 3 s before the sums (`--lead 3`) | 14.43, 14.52, 14.60 | **6.09, 6.17, 6.24** | by both |
| freezes 1.2 s before them | 14.44, 14.53, 14.56 | **7.00, 7.04, 7.08** | by both |
| pauses for 3 s within the computing (`--lead 5 --length 3`) | 6.13, 6.18, 6.18 | 6.12, 6.18, 6.25 | by neither |
| is stopped for 70% of the time, 1 to 100 ms at once (`--starve`) | 6.32, 6.45, 6.48 | 6.13, 6.26, 6.43 | by neither |
| pauses for 3 s, and wakes just after the sums have begun (`--lead 2.5 --length 3`) | 6.30, 6.37, 6.39 | 6.13, 6.17, 6.21 | **only now** |

**The last row is a loss.** The others save 0.2 s, and the replica misses iterations and must heal. Nobody can know that a silent host is about to wake, and any grace would be paid at every real freeze.
The benchmark also flatters the old rule there: its computing is a sleep, which a pause doesn't lengthen. A host that really computed would have been 3 s late.

In the lab, with 16 hosts on shaped links, a freeze 3 s before the sums made an iteration of 5.95 s take 8.27 s, and now 5.93. That is one run each. The lab's ranks first call within their replica, so the frozen
host's mates never reach their own shard's sum, and the attempt was already carried over. So the 8.4 s need a body that has no such call. The lab's 2.3 s is what the first two parts gain by themselves.

**The third part** is what the row of 1.2 s shows. Without it, the simulator's case for a freeze 1.5 s before the sums aborts (the mutation `hold-no-sum-back`). I did not time real processes without it.

**What it costs.** These are the control packets of the busiest simulated host, in and out, in a step of 256 KiB with 6 s of computing. The plain job keeps watch with `silence_s = 2`.

| hosts | no watch | watch |
|---|---|---|
| 512 | 108 | 154 |
| 2,048 | 204 | 252 |
| 512, of which 5% are starved for 70% of the time | 231, 243 | 288, 336 |

So it is 8 packets a second at any size, and nobody was left out. One of the starved job's four steps took 273 ms in place of 188, and the others were within 3%. I did not trace that.
The simulator's family `training` has 2% more events.

## What lost

| option | why |
|---|---|
| Leave a silent host out as soon as an iteration is open. An earlier trial did, in six lines | A pause of 3 s within the computing then cost its replica two iterations and a heal. |
| Let the straggler detector's scan say that a step waits | By reading: it takes two scans, 100 to 200 ms, and other shards finish a bucket sooner. |
| Doubt a host after one missed round | Tried. Among 40 simulated hosts the hold ended too soon, and the attempt aborted. A healthy host's answer often reaches some rolls a round late, and by my reading two hosts in doubt were then more than `max_missing` covered. With two rounds the case passes. |
| Hold a sum back while *any* host is in doubt | By reading: in a huge, overloaded job some host might always be. So a hold is only for those that were in doubt as it began. |
| Probe all of up to eight neighbours, as a waiting host does | Up to eight times the idle traffic, to notice no sooner. |
| Keep watch in every job with `max_missing` | A plain job can't undo an eviction, so it keeps the old rule unless it sets `silence`. |

## What is left

- A freeze in the last second before the sums, or during them, still costs `silence` and the computing. Only repeating the sums without the body can mend that.
- A host that wakes within the few tens of milliseconds in which the change begins may report in time. The view then loses nobody, and such a view carries nothing over.
- The hold lasts only while the job could do without all hosts in doubt.
