# Shallow switch queues: a shorter timeout, in place of smaller frames

**The problem.** With 64 KiB a port, `queue-shallow` took 1.6 to 1.7 floors, against an aim of 1.3. [Our first cure](first-step-and-shallow-queues.md#shallow-queues), 3b2c414, counted
TCP's repeats, had hosts vote, and shrank frames. It cut the drops, but took 1.54 and 1.78. It also fired in simulated `thousand` and `thousand-fast`, whose queues are not shallow.

Figures are mean floors in the lab, one for each run, on a quiet 32-core AMD EPYC (Zen 3) with Linux 6.18. Socket options were set by a preloaded library, so all variants had one build.

## What was tried

| `driftsum lab scenarios/queue-shallow.toml --steps 8` | | worst step | agents' processor seconds a GB |
|---|---|---|---|
| smaller frames (681f780) | 1.518 | 1.60 | 6.4 |
| nothing | 1.637 | 1.87 | 5.5 |
| **a least retransmission timeout of 20 ms** (`TCP_RTO_MIN_US`) | **1.505** | 1.57 | 5.3 |
| one of 8 ms, and acks delayed by at most 8 | 1.509 | 1.58 | 5.3 |
| the kernel's pacing, by its own window | 1.594 | 1.65 | 5.6 |
| pacing at half the NIC's rate (`SO_MAX_PACING_RATE`) | 1.525 | 1.58 | 5.4 |
| 8 ms and pacing: by the window; at a quarter of the rate | 1.550; 1.531 | 1.58; 1.59 | 5.3; 5.2 |

A cap on the rate would need the node's estimate, and could lock a low one in. `TCP_NOTSENT_LOWAT` was not tried: a lane has hardly any unsent bytes to limit.

## Half of the cost was the lab's

Five different cures ending near 1.5 suggested another limit, so we ran the control that had been missing on a quiet machine. With `rtt_ms`, every packet crosses four threads of the lab's delay lines,
and the run keeps about 25 of the 32 processors busy. **With deep queues the same scenario takes 1.25.** Slower NICs leave processors to spare:

| | as it is, all 16 steps | `--steps 9 --set rail_mbit=200 --set 'bytes=[13000000]'` |
|---|---|---|
| deep queues, `--set queue_bytes=1250000` | 1.249 (5 steps) | 1.089 |
| f7d8a68 | 1.58, 1.72 (other sittings) | 1.408 |
| nothing | 1.581 | 1.365, 1.348 |
| **20 ms** | **1.519** | **1.222, 1.210** |

So the scenario as it stands still misses 1.3, and the slower one meets it. There the timeout matters most while a NIC is slow: those steps fall from 1.3 to 1.6, to 1.2 to 1.3. Our tail probes
repair a first loss, but a full queue drops probes and repairs too, and only the timer recovers those. We did not trace the rest, which is probably the lanes' waits for their probes.

## What it costs

A NIC that suddenly slows down now causes more needless timeouts: 800 to 900 against 200 in ten steps of a slowed `moving-nics`, counting those of start-up. They repeat few bytes, and the waits don't show it.

| | usual timeout | 20 ms |
|---|---|---|
| `moving-nics`, 12 steps | 1.082 | 1.080 |
| `slow-path`, 8 steps | 1.153 | 1.151 |
| `fast-moving`, 12 steps | 1.325 | 1.325 |
| `lossy`, 8 steps | 1.153 | **1.199**, with 5% of the processors' time stolen |
| `lossy` at 100 Mbit/s, on a crowded machine | 1.092, 1.083, 1.118 | 1.139, 1.086, 1.136 |

So `lossy` may lose 0.02 to 0.04. A timeout of 50 ms lost nothing there (1.082, 1.078, 1.129), but we had no quiet machine left to try it on shallow queues.

## The decision

One socket option gains as much as the mechanism did, for a sixth less processor time, so the mechanism is gone (612128f), with a flag in every packet. Kernels before 6.15 refuse the option, and get
f7d8a68's behaviour. The simulator keeps their 200 ms, and its row in the gate went from 1.50 to 2.80: it has always overstated this scenario, which is how smaller frames came to look so good.

Other simulated rows moved too, free and charged: `thousand` by under 0.005, `lossy` from 1.204 and 1.154 to 1.115 and 1.157, and **`thousand-fast` from 1.193 and 1.189 to 1.203 and 1.228**, on its one seed.
So the mechanism probably helped there. On real processes `thousand-fast` took 1.334 and 1.388 without it, and 1.335 to 1.369 with it.
