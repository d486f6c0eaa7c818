# Worker threads, and several connections a lane

Rates are Gbit/s a host each way, and costs are an agent's processor-seconds for each GB that it sends. All hosts share one quiet virtual
machine of 32 cores. A comparison of two variants is one run of each, of 3 to 7 steps. Such runs differ by 10%, so only larger differences count.

## The problem

At 3be353e an agent moved 7 to 16 Gbit/s, where bare TCP on the same machine moved 50 to 110. A ring with one of 8 NICs at a tenth moves 0.8 of one NIC's
rate. So on NICs of 25 Gbit/s or more, our healthy step was slower than a ring's step with the bad cable.

## Who decides

A bare prototype, with real sums, checksums, acks and a commit, compared three designs:

| | 4 hosts, 8 threads | 2 hosts, 16 threads |
|---|---|---|
| bare TCP | 53 | 112 |
| stripes that share nothing, each with its own protocol | 39 | 78 |
| **one thread decides, and workers move the bytes** | 42 | 74 |
| any thread decides, under a mutex | 41 | 73 |

They tie. The second keeps one protocol machine, one commit, one measure of each NIC, and the simulator. Pinning threads to processors lost
20 to 25%, and frames of 4 MiB or a fixed thread for each slice lost 10 to 30%. So any free worker takes the next task or socket.

## The bottlenecks, in the order that we hit them

The figures taken at the time of 2 to 5 were lost. Those here come from the prototype, or from switching one change off in the finished agent.

1. **Bookkeeping for each call.** Sending a frame looked through every open call. [One scheduler a host](one-scheduler.md) replaced that (1da6a45).
2. **One connection a lane.** The protocol took 1.2% of the agent's time, and more rails made it faster, so the limit was neither the loop nor the
   processors. A socket is locked for the whole of a copy. A lane now has stripes (14c11a4). With one stripe `open-2` takes 229 ms, and with as many as it wants 85.
   The window stays the lane's: with one for each connection, the prototype fell from 14.1 to 11.8 Gbit/s behind a slow NIC.
3. **Fresh pages.** A result of a new size took fresh memory, which costs more than filling it. Results now share arenas, and get their place only with their
   first bytes (d895f3b), so 2.2 GB of buckets take turns in under 1 GB. Huge pages for them make no difference that shows in a later step (88 ms without).
4. **Passes over memory.** The owner's sum goes straight into the result, and from there to sockets by `sendfile` (f748af8). The same commit wakes a worker
   only for a backlog. That shows no gain now: waking one for every task also takes 85 ms.
5. **16-bit floats** were summed more slowly than float32 (13e98df). 280 MB on `fast`'s links now take 236 ms as bfloat16, 241 as float16 and 237 as float32
   (a busy machine), and each puts 441 to 443 MB on the wire, for the 420 that are needed.
6. **The copy after the commit.** A shared array is the agent's input until the step commits, so its result can only be copied afterwards. Borrowing
   avoids the copy (6d087e2), and several threads share it (a05cfea). It is still 18 ms of `fast`'s 218, because four hosts copy through one memory bus.
7. **Workers for small frames.** `shards` has frames of 25 kB, and just enough traffic to start two workers. But over half of the loop's time there is the kernel's work
   for each packet, and handing over only added wake-ups. Frames under 32 KiB no longer count towards workers (e8be9ff).

   | `shards`, 3 steps | wait over floor | cost |
   |---|---|---|
   | with workers | 1.25 | 4.8 |
   | **without** | 1.08 | 3.7 |
   | without, and frames of 50 kB | 1.08 | 3.2 |
   | without, and three times the window | 1.10 | 3.7 |
   | the same, and sleeping 200 µs before each turn | 1.09 | 3.1 |
   | bare TCP | 1.05 | 1.0 |

8. **The window, on one very fast lane.** With 8 MB in flight, `open-2` keeps 5 of a host's 16 cores busy. With 24 MB its step falls from 83 ms to 69. But the same
   window on `open-4` makes hosts repeat 45% of their bytes, and take 250 ms in place of 165.
9. **The window again.** The new congestion controller (8a6d6c2) lets a 32nd of a host's remaining bytes queue, and at least 4 frames a NIC. That halved both `open`
   rows, and more than 3 threads gained nothing. A log of the window showed why: a frame of 512 KiB spends a millisecond with workers, which the kernel's
   base RTT doesn't see, so a lane ran on its 4 frames for much of a step. The least is now 32 such frames a host (0e9aa1f). With a borrowed result, `open-2` went from
   161 ms to 91, and `open-4` from 227 to 161 (medians of three runs). Twice the limit on a NIC's queue gains only 2% on `fast`, and makes a tiny sum wait
   16 ms in place of 12.5, so that stays.

## What gained nothing

| | with | without |
|---|---|---|
| `sendfile` for inputs too (9d40481, removed in f95c162), median ms of `open-2`, `open-4` and `fast` | 87, 178, 203 | 79, 148, 200 |
| prefetching in float32 sums, GB/s from memory on a busy machine | 10 to 13 | 6 to 21, and a third more from the cache |
| staging `fast`'s array, so that its result can be copied as it comes, median ms | 208 | 218 |

I expected most from the first, which was worth 31% in the prototype. Two of its three runs were the first of their batch, which tends to be slow, so it may have been level. But it also had a price: an input can change while a socket still refers to it, so only the
checksum would keep such a frame out of a sum. The third costs 280 MB and two more passes over memory, for a gain within the noise.

## What keeps the bits right

- **A repeat that outlives its step** holds a copy of its input: whatever a socket has not taken is copied before the call can be answered.
- **A result that a socket refers to** keeps its room until the frame is acknowledged or its lane is down.
- **A rank hears nothing until every earlier task is done**, so it never sees bytes that have yet to be stored. `loom` tries the interleavings of the real
  queue for that, and for lost wake-ups. No thread sanitizer has been run.
- The test of damaged connections runs agents with and without workers, and the [independent check](../checking/independent-check.md) runs its faults with them.

## Where it ends

Wait over floor, unless a row says otherwise. The old build ran once. Runs are shortened, as in
`python benchmarks/table.py shards:6 shards-moving:9 fast:10 fast-moving:16 fast-shards:6`. Every result was checked, and runs of equal length gave the same bits in both builds.

| | 3be353e | three runs | goal | |
|---|---|---|---|---|
| `shards`, at ad4d022 | 2.43 | 1.10, 1.09, 1.12 | 1.10 | the worst misses |
| `shards-moving`, at ad4d022 | 4.79 | 1.33, 1.26, 1.29 | 1.40 | met |
| `fast-shards`, at ad4d022 | 4.49 | 1.21, 1.22, 1.24 | 1.30 | met; but one run at 0e9aa1f, on a disturbed machine, took 1.32 |
| `fast`, at 0e9aa1f like those below | 1.51 | 1.47, 1.45, 1.46 | 1.25 | missed |
| `fast-moving` | 1.62 | 1.47, 1.46, 1.47 | 1.35 | missed |
| `open-4`, share of bare TCP | 0.35 | 0.54, 0.48, 0.50 | 0.50 | just met by the median |
| the same, borrowed | | 0.60, 0.51, 0.57 | 0.65 | missed |
| `open-2` | 0.11 | 0.39, 0.28, 0.44 | 0.42 | missed |
| the same, borrowed | | 0.45, 0.32, 0.49 | 0.55 | missed |

Bare TCP itself took 29 to 44 ms on `open-2`, and we took 101 to 105, or 89 to 92 borrowed. On a newer processor the borrowed step took 43 to 62 ms.

`fast` has gained almost nothing: 242 ms, against 239 at 3be353e and 175 for bare TCP. Before the new controller, single runs had a median step of 218 ms, and `fast-moving` took 1.34 floors.
A larger window doesn't bring that back, and another run before the change also took 239 ms, so we can't say whether the controller or the machine is the cause. Borrowing the result saves 18 to 37 ms.

| other goals | |
|---|---|
| the same bytes in any number of calls, within 15% | On 8 of `shards`' hosts, 1 and 80 calls in each of 8 groups take 1.03 and 1.06 floors. **1,000 calls of 16 KiB take 1.53**, in frames of 8 KiB. Simulated with one core a host, 1 to 64 groups of 1 to 1,000 calls take 1.02 to 1.04, but 64 groups of 80 calls of 25 kB take 1.20. Small calls need frames that follow the backlog, and not the call |
| a sum of 4 bytes behind 2.2 GB, within 10 ms | **12.5 ms** at ad4d022, 18 at the 90th percentile and 39 at worst. With the old window it was 21 |
| an agent's memory: the results in flight and 256 MB | 412 MB with 280 in flight, and 912 with 2,240. It is no less inside an iteration, since results don't overwrite inputs there either |
| 30 random scenarios, within 1.35 floors | only **simulated**, before the new controller: seeds 7001 to 7030 with `--cores 8` have a mean of 1.11, and 1.24 at worst |

`python benchmarks/calls.py tiny agent halves` repeats the second and third, and the figures for 16-bit floats.

## Speed and cost against threads

![Gbit/s against an agent's threads](../measurements/pictures/threads-speed.svg)
![Processor-seconds a GB against an agent's threads](../measurements/pictures/threads-cost.svg)

These are unshaped links and borrowed results, one run each, from `benchmarks/threads.py`, as recorded in commit a3f9c84. One thread moves 12 to 13 Gbit/s, and five move 20 to 22.
More add little while all hosts share one machine, and each byte costs more.

## The rules in full

One thread, the **loop**, runs the protocol. On slow links it does everything else too. When it is busy for 60% of the time, and
sends, receives and stores 600 MB/s together (about 2 Gbit/s each way) in frames of 32 KiB or more, it starts **workers**: one for each 600 MB/s.
They read, check, add, store and write frames, and the loop no longer touches a large frame's bytes. Workers end after a minute
or two without such traffic, and use no processor time in between steps.

- **How many.** At most half of the processors that the agent's control group allows, or 3 on a small machine.
  `DRIFTSUM_THREADS` sets another limit, which counts the loop: with 1 there are no workers. Hosts need not agree.
- **Where.** On the NUMA nodes of the NICs, if those have enough allowed processors. All workers serve all NICs.
- **Who does what.** Whichever worker is free takes a task or a ready stripe, first those whose bytes it has just read itself, since they are still in its cache. Another is woken only when a backlog forms.
- **Small calls.** While a host's open calls total 1.5 MiB or less, the loop does their work itself. For up to 3 ms after a lone call of that size, it and the rank poll instead of sleeping, unless other work needs their processors.
- **What a rank sees.** The agent holds back each message to a rank until the workers have finished every earlier task. So a rank is never shown bytes that have
  yet to be stored, and never gets an input back that has yet to be read. `loom` checks that in `workers/tests.rs`,
  and also the hand-over of the sockets when workers end and start again.
- **Polling.** A loop without workers that is busy for a third of the time, and has a processor to itself, polls for 0.5 ms before it sleeps. It does so only while frames are in flight.
- **When processors are short.** A loop without workers that waits for a processor longer than it runs pauses between turns, so that each turn handles several
  packets. The pause is a quarter of the time for which its frames in flight keep the NICs busy, and at most 4 ms.
- **Priority.** The agent asks for a short time slice, and for a nice value 5 below its ranks', or 20 below while its loop polls. If woken workers still queue for a processor,
  `chrt --all-tasks --rr --pid 1 AGENT_PID` can shorten a step by a fifth, at a higher cost for each byte.

The journal has the figures, and the designs that lost: for [workers](worker-threads.md), for [sums](one-pass.md), and for [the rest of a byte's cost](cost-of-a-byte.md).
