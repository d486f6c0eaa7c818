# Fast hosts: numbered acks, and telling busy processors from a slow network

Unless it says otherwise, a figure is one run of `driftsum lab scenarios/NAME.toml --steps N` on a quiet VM of 32 AMD EPYC (Zen 3) processors, in the sitting that
[the log of runs](../measurements/processor-runs.md) names. Every result of every run was checked, and equal runs gave equal digests. Compare only within a sitting.

## The problem

At f7d8a68 `open-2` took 99 ms where bare TCP took 32, and `fast` 1.45 floors. A byte did not cost much more than it must: two thirds of the workers sat idle
behind a shut window. And on `open-shards-4`, where nothing is wrong, hosts sent up to 1.34 times the bytes, because each kept taking itself for slow.

## One slow stripe shut the window

Three quarters of a fast lane's frames arrive out of turn. The agent held them until the gap closed, since an ack was a count.

| option | |
|---|---|
| keep the count; act on early frames at once, leave a stand-in in the queue, and report early bytes in a second field | a prototype: a quarter off `open-2` on a Zen 5. But three kinds of arrival, and round trips still measured behind the gap |
| **each message has a number, and an ack names it** (64e8dd7) | `open-2` 99 to 73 ms, together with smaller changes to the scheduler. It deletes the queue, and the numbers in frames' heads |

Two rules had relied on the order. A tail probe that overtook its frame was sent again at once, without end; and acks from healthy stripes would have kept
a stalled one from timing out. I found both by reading, and each has a test now. The simulator's lanes still deliver in order.

An ack that rides on a frame waits for a worker to sum and write that frame. The prototype sent acks apart only on lanes with three stripes or more, and so did I at first.
But `fast-moving` took 1.376, 1.471 and 1.580 that way, against 1.339, 1.401 and 1.391 with all acks apart (sittings 2 and 3, the latter disturbed). That costs a tenth more
processor time on `fast`, and is simpler (444e58b; its parent has the loser).

## A thread that waits is not a slow NIC

A NIC was judged over 64 frames, which at these rates is less than a thread may wait for a processor.

| `open-shards-4`, sitting 1 | ms | bytes over the ideal |
|---|---|---|
| as it was | 1,363 | 1.187 |
| judge a fast NIC over 64 ms | 1,226 | 1.098; and simulated `ranks-256` goes from 1.16 to 1.4 floors, since real faults are seen late |
| **judge it by the bytes that TCP has yet to acknowledge** (`SIOCOUTQ`) | 1,126 | 1.005 |

The kernel's smoothed RTT was the first idea, and was never built: it stands still on a dead NIC, and delayed acks inflate it. The socket's backlog has neither
fault. It leaves `fast-moving` as it was (1.382 against 1.408), so real faults are still seen. Paths need the same check: with the low bar for few peers,
`open-shards-4` took 1,686 ms, and 1,245 with relays off (sitting 2). With both, and averaged over two samples, it sends 1.022 to 1.041 times the bytes,
the first step included. Leaving out the bytes that TCP has not sent yet changed nothing.

The same share says how much of a window is with threads, and so in no NIC's queue. A fixed larger window would queue at a switch wherever the link is the limit.

| ms or floors, sittings 3 and 4 | no growth | **up to twice** | up to three times |
|---|---|---|---|
| `open-2` | 84 | 77 | 74; borrowed, level |
| `open-shards-2` | 545 | 513 | |
| `fast-shards` | 1.179 | 1.144 | |
| `fast-moving` | 1.333, 1.360 | 1.336, 1.346 | |
| `fast` | 1.278, 1.265 | 1.286, 1.295: later steps gain 0.02, and the second loses 0.3 | |
| `open-shards-4` | 1,282, 1,252, 1,197 | 1,426, 1,575, 1,279, of which the first two had a very slow first and second step | |

## What gained nothing

| `open-2`; `open-shards-2`, ms, sitting 2 | |
|---|---|
| with all three of the next | 76; 522 |
| without huge pages for the ranks' shared arrays | 74; 498 |
| without prefetching in float32 sums | 74; 505 |
| without storing many buckets' results past the cache | not run; 526, at 2.37 processor-seconds a GB against 2.29 |
| waking workers eight times as readily | 72; 500 with twice the window, against 477 |

Only the stores stayed (c6bca26): in a profile on an Intel Emerald Rapids they fell from 517 ms a step to 221. What is left there is all passes over memory: copies out of
sockets 24% of the workers' time, sums 16%, checksums 14%. **So `open-shards-2` costs more a GB than before**, 2.0 to 2.3 s against 1.8 to 2.0: the same work runs
on more threads at once, which share cores and memory. The real-time class shows the same. It takes `open-2` from 73 ms to 58, and its cost from 1.5 to 2.4. It got no setting, since `chrt` does it.

## The last copy

Borrowing takes `open-2` from 73 ms to 60, and `open-shards-2` from 513 to 435. PyTorch can't have that for a bucket, which must end up writable in the caller's memory.

| option | why not |
|---|---|
| exchange the pages of input and result at the commit | memory that a GPU has pinned would read its input as the sum |
| hand out borrowed pages as gradients | clipping writes to them, and would crash |
| the agent writes over the input, inside an iteration | a frozen agent could write after the rank has taken its buffer back, and a repeated frame would read a sum. Not built |
| copy to a GPU straight from the borrowed result | unpinned memory goes through the driver's own copy. A second pinned buffer that the agent fills would save it. Not built |

So PyTorch borrows only where a result was copied twice: into separate or strided CPU tensors (c8e3cfb). That was not timed.

## A first call

[first-calls](first-calls.md) has the later cure. At this point it still takes 1.5 to 2 times a later one on `fast`, and 2 to 5 times on `open-2`; on slow links, 1.05 to 1.1. In profiles the difference is mostly fresh pages for the result, which a VM
must first get from its host. Frames four times as large gained little (`fast` 336 ms against 389; `open-2` 244 against 220), and so did huge pages for inputs.
