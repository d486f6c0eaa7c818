# Where does a sharded step lose its time on real processes?

Lab figures are from a virtual EPYC with 32 cores, and each is **one run**. Two runs of one build differ by up to 0.15 floors, so small differences mean nothing.
*Excess* is a step's wait above its floor, in ms. [The patch](cost-of-a-frame.patch) has the options that lost, as `T_NAME` variables, against 799c8f21.

## The problem

`shards-moving` took 1.27 to 1.36 floors in the lab, and 1.07 in the simulator. For 1.12 a step may have 23 ms of excess on average, and headers alone take 15 ms of a tight one. A healthy step had about 95:

| links idle | ms | why |
|---|---|---|
| in the first 60 ms | 40 to 45 | 128 ranks copy 2 GB, and agents get under half a core |
| in mid-step | 30 | The loop was saturated. It needed 110 µs to send one frame of 25 kB and receive one, where the links allow 100. It slept once in 25 frames |
| in the last 40 ms | 8 | the last hops, the commit and the copies |

The loop's time, by `perf` on a busy Zen 5: `sendmsg` 22%, `recvmsg` 19% (over half of that is sending TCP's ack), the protocol 26%, sums, CRCs and copies 14%, `malloc` 3%, `epoll` 3%.
The bytes themselves, with the kernel's two copies, are about a fifth. That is the roofline, and only fewer frames come nearer to it.

## What each change gains

Each row includes those above it.

| | µs for 25 kB each way | excess of the two healthy steps |
|---|---|---|
| before | 110 | 101, 88; 97, 89 |
| commit acks every 16 ms, not 2: 0.15 control messages a frame, not 0.38 | 111 | 116, 107 |
| huge pages for the heap (not kept) | 104 | 100, 82 |
| **frames of 50 kB**: half of the owners sit each bucket out | 83 | 71, 63 |
| **nice value -20**, not -5 | 83 | 61, 48 |
| **polling for 0.5 ms** before a sleep | 110, with the polling | 47, 41 |

Polling at -5 took 121 and 86, and -20 with polling but frames of 25 kB took 149 and 107. So the three are needed together.
We didn't time running the node's machines once a turn in place of twice. By the profile it is about 1%.

What they cost:

- In the simulator, frames of 50 kB add 3 ms to a step's end: 1.080 floors for 1.069. So only hosts that have measured a need get them. Simulated hosts don't, and no simulated test reaches that rule.
- Polling spends what the larger frames saved. An agent takes 4.3 processor-seconds a GB as before, and in `moving` 7.5 where 2e0c33d takes 5.8.
- Ranks now wait for agents, so their calls spread over 50 to 100 ms, not 30 to 60. A wait counts from the last call, but the gain is real: from the first call to the last return, a healthy step took 985 to 1,000 ms, and mostly takes 940.

## What lost

| idea | result |
|---|---|
| Two frames in each write to a lane | 10% less processor time, and no shorter wait. With five, 1.51 floors for 1.35, on a disturbed machine |
| Huge pages for the heap, by `MADV_COLLAPSE` or glibc's tunable | 5%. Stalls of 30 ms seemed more frequent with the first, so we left it out without proof |
| The real-time class | As good as polling, for a quarter less processor time (excess 39, 34). It [ruins crowded machines](short-of-processors.md) |
| Pinning each agent, polling or a higher priority, with frames of 25 kB | Nothing, on a disturbed machine: a saturated loop gains nothing from its placement |
| Wider margins for shedding, half as many estimates, huge pages for results | Nothing, together |

**Wrong guesses.** That lone acks were the cost: a saturated loop already sent only one for ten frames. And that huge pages saved a fifth, which two noisy runs both showed.

## `thousand-fast` had become twice as slow

Its first 6 steps took 3.2 floors, and 1.52 at 2e0c33d. Frames had about 12 kB, by the processor time for each. We take that for a circle: starved hosts measure a low rate, which shrinks their frames. Over 5 steps:

| frames forced to | floors |
|---|---|
| 23 kB | 1.65 |
| 23 kB, with no limit on a host's own queue | 1.53 |
| the same, with three times the windows and two frames a write | 1.61 |
| 37 kB | 1.49 |
| 37 kB, with no such limit, no weak NICs and half as many estimates | 2.09 |

So a thread's measured cost for a frame now includes its waits for a processor, and can raise frames to 48 KiB whatever the rate. **That alone did not help: 2.95.**
The loop's pauses between turns were not counted, so it probably looked half idle. They now count too, up to twice the work. **That gives 2.13, which is still slower than 2e0c33d.**
A GB now takes 9.6 processor-seconds, near that version's 9.0. The next suspect is the limit on a host's own queue, which a pause of 4 ms outlasts.

## Where it ends

| all steps, unless shortened | 2e0c33d | now, before pauses counted |
|---|---|---|
| `shards-moving` (worst step) | 1.187 (1.82) | 1.168 (1.60), 1.136 (1.53) |
| the same, mean wait in ms | 225 | 212, 213 |
| with shared buffers | | 1.117 (1.44) |
| with transactions, where a late rank holds up its replica, so floors are longer | | 1.151 (1.33) |
| `moving`, 7 steps | 1.060 | 1.064 |
| `shards`, 6 steps, `mixed` data, compressed | | 0.560 |
| `open-2`, `mixed` data, in ms: without compression, and with | | 55.7, 56.2 |

2e0c33d had taken 1.22 to 1.37 on other days. About 15 ms are still lost at a step's start, and 6 at its end, where the last frames wait behind 3 ms of queue at each hop.
Not tried: smaller slices for a step's last buckets, pacing the copies of asynchronous calls, link-time optimisation, and shorter headers, which could save 0.2% of the bytes.
