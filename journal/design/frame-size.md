# How large a frame is

## The problem

A prototype chose S / (64 x hops x row), from 8 to 256 KiB, with 12 frames a NIC in flight. That was only ever run with 4
hosts or more. With 2 hosts at 250 Mbit/s it puts 3 MB into a queue of 625 kB, and in the simulator, which is harsher
about loss than Linux is, `hosts-2` took 35 times its floor.

| | `hosts-2`, simulated | `unshaped`, ms | `nic-fast` |
|---|---|---|---|
| at most 256 KiB | 35 | 345 to 481, on a busy machine | |
| at most 64 KiB, and 192 KiB a NIC | 1.03 | 664 | 1.19 |
| **by the measured rate, from 8 to 512 KiB** | 1.03 | 240 | see [speed.md](../measurements/speed.md) |

No one size serves both, so it has to follow the rate. But all hosts must cut a step alike, and each measures for itself.

## The options

| | why not |
|---|---|
| agree on a size in the view | a view change repeats the steps in flight |
| let step s carry advice for a later step | with 64 steps in flight, the first that is sure to have it is s + 64 |
| large slices, cut up and put together again by the links | a second layer of naming, and a copy |
| **each host chooses, and the smallest wins** | chosen |

A host that has heard of the step takes the size that it heard. One that then hears of a smaller size starts again, and
tells its neighbours. Whoever chose the smaller never sends its part of the larger, so the larger can't complete
anywhere, and the bits don't depend on the size at all. A disagreement costs about a round trip's frames. With sizes
drawn at random for each host and step, 4,000 fault seeds passed.

## Wrong guesses about the processor

With 1,000 ranks the agents take 18 processor-seconds a GB, and I expected that to be the limit. On a quiet 32-core machine:

| change | `healthy`, ms | `moving` | `thousand`, 7 steps |
|---|---|---|---|
| none | 518 | 1.090 | 1.127 |
| sleeping 3% of a round trip between turns, to batch wake-ups | 517 | 1.092 | 1.118 |
| frames twice as large | 514 | 1.114, worst step 1.25 | |
| short scheduler turns for the agent | 515 | 1.088 | |
| a higher priority for the agent | 509 | 1.090 | 1.110, with the sleep and short turns |

One run each. Batching gained nothing, since the machine was 40% idle over a step. What mattered was *when* the agent runs:
the ranks fill every core with copies just as the first frames should leave. So the agent asks for short turns, and for a
higher priority where it may have one.

In a run of tiny steps, half of all packets were receipts for acknowledgements. These now wait up to 3 ms for a packet
that is going that way.
That was a wrong guess: `small` took 1.29 ms before and 1.30 after. The time went into waking processors, six times a
step. So during a run of steps under 3 ms apart, agents and ranks now look again and yield, and don't sleep:

| who stays awake | `small`, mean ms, three runs |
|---|---|
| nobody | 1.35, 1.32, 1.29 |
| ranks | 0.96, 1.05, 0.99 |
| agents | 0.47, 0.57, 0.60 |
| **both** | 0.42, 0.42, 0.44 |

On another, slower machine than that of the first table, `unshaped` took 494 and 470 ms with about one frame a lane, 421 with
8 frames a NIC and 436 and 406 with 24. So frames of 256 KiB and more get 16 a NIC.

## Frames of a millisecond

The rule above went by the size of the call, so 80 calls of 3.5 MB got frames of 64 KiB, or 8 KiB before any rate was known, where one
call of their total got 512. A frame costs about 25 µs of system calls and wake-ups whatever its size. On a quiet 32-core machine, one run each:

| frames | `thousand-fast`, 8 steps | | `fast-shards`, 6 steps | | `moving`, 12 steps |
|---|---|---|---|---|---|
| 8 KiB | 1.84 | 219 kB | 1.49 | 16 KiB | 1.078 |
| 16 KiB | 1.64 | 437 kB | 1.36 | 31 kB | 1.090 |
| 32 KiB | 1.58 | | | | |

So a frame is now what a NIC moves in a millisecond, unless that would overflow a queue, leave a NIC unused, or put more than 16 MiB on
all lanes together. That is one rule in place of three, and slices are of equal size, not a power of two. In the simulator it costs
`late-rank` 0.01 and `late-staircase` 0.03, whose first results take longer, and it gains as much on `rails-1` and `rate-25`.

With hundreds of calls open, hosts that choose different sizes would start every one again. So each host advertises its rates in coarse
classes, and all go by the least in their group. "The smallest wins" stays, for the moment in which a class changes.

Considered and not built: fixed stripes that each sender cuts up as it likes. That needs no agreement at all, but a stripe of 512 KiB for
each owner means that nothing completes until megabytes have been copied in, and every duty becomes a set of byte ranges.

## Measuring what a frame costs

The rule then assumed that a host manages 5,000 frames a second, so 512 hosts of 8 x 25 Gbit/s got frames of 512 KiB. Every lane may have one in flight, which is 127 MB of a call of 280.
Simulated, that took 129 and 132 ms on 32 cores, where the aim was 125, and 3.0 and 2.7 floors with agents that take no time.

The figures are from steps with stragglers, one run each. *A row* is `simulated/ranks-256`, and *all* is `simulated/ranks-4096`.

| | a row, free: floors | a row, charged: ms | all, free | all, charged |
|---|---|---|---|---|
| 512 KiB | 1.70 | 111 | 3.0, 2.7 | 135, 132 |
| 320 to 350 KiB | 1.52 | 109 | | 118, 115 |
| 66 KiB, which suits the network | 1.15 | 319 | 1.39, 1.32 | |
| 512 KiB, at most 8 or 12 frames a NIC, the oldest slice first across all peers | 1.59 to 1.82 | 111 to 115 | | 128, 126 |
| **the least that keeps the deciding thread at most half busy** | 1.15 | 111 | **1.33, 1.38** | **111, 119**; in a later build **110, 123** |
| the same, at most 0.4 busy | | | | 123, 133 |

I had hoped that a limit for the whole NIC would make large frames harmless. It doesn't: an owner has only 17 slices, and a hop takes a frame's time on a slow NIC however short the queues.

So each agent reads its deciding thread's processor clock every 1,024 frames, and advertises the least frame that it can afford. The simulator reports the time that it has charged.

- **The gain with free processors is no real agent's.** Their clock stands still, so they get the frames of [the option that we removed](the-gate.md#an-option-that-we-removed). That figure measures the scheduler. The charged one describes a job.
- **The old bound stays as a cap.** Without workers, the thread's time includes the bytes. Larger frames would then cost more each, and so ask for still larger ones.
- **Jobs with few lanes keep the old bound.** Applied to all, the rule halved the frames of `fast`, and cost it 0.018 when charged. It also took a sharded first step from 671 to 844 ms, since those calls get
  their size while the measured rate is still low. What large frames cost is the bytes that one on every lane puts in flight, and `ALL_LANES_BYTES` already says how many are harmless. So frames shrink only to that. With that limit, 512 hosts took 1.34 and 1.36 free, 110 and 123 ms charged, and 417 and 436 ms sharded.
- **Hosts in different rows may disagree**, since each goes by its own neighbours, and the step then starts again. We take that to be why the 0.4 run moved 1.11 times the ideal bytes, but did not trace it.
- Few fault seeds move enough frames to measure. `speed/unequal_threads.rs` checks the sums of hosts whose threads differ.

No lab job has that many lanes and such fast NICs, so the final rule has not changed a frame on real processes. The first form, for all jobs, changed little. On a quiet 32-core AMD EPYC (Zen 3), in turn, with equal digests:

| floors | before | after |
|---|---|---|
| `fast:10` | 1.269, 1.286 | 1.285, 1.292 |
| `fast-moving:12` | 1.339, 1.335 | 1.337, 1.322 |
| `late-rank:10` | 1.068 | 1.077 |
| `late-rank:8` at 4,000 Mbit/s | 1.398, 1.413 | 1.353, 1.361 |
| `healthy:8` at 500 Mbit/s a NIC | 1.257, 1.215 | 1.190, 1.211 |
| the same at 1,000, where the machine is full | 1.917 | 2.017 |
