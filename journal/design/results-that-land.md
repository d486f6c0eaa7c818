# Who stores a result, and when does a socket borrow pages?

## The problem

A profile of 8 hosts with 8 groups each, on a virtual Xeon at 22c44a5d, gave 0.94 processor-seconds for each GB that a host sends. Bare TCP by `sendfile` took 0.46.
Checking arrivals and storing results took 0.11 of that, copies into sockets that were full 0.03, and bookkeeping, `malloc` and wake-ups 0.19.
A slice of a result was read and checked by one worker, passed through the loop, and was fetched again by another to be stored.

The lab had hidden the size of the gap: its bare TCP copied every byte with `send`, while Driftsum lent its pages with `sendfile`.

## What each change gains

Lab runs on a quiet virtual EPYC whose 32 cores all hosts share, three rounds in shuffled order. Each cell has the mean waits in ms, and the agents' processor-seconds a GB. Each row of Driftsum includes those above it. All builds gave the same bits.

```sh
python benchmarks/table.py -n 3 -l tcp -l OLD/.venv/bin/python -l driftsum open-2:12,compute_ms=100 fast:10,compute_ms=100 \
    open-shards-2:9,buckets=30,compute_ms=300 open-shards-4:9,hosts=8,replicas=8,buckets=10,compute_ms=300
```

| | one call, 2 hosts | shards, 2 hosts | shards, 8 hosts | `fast`, 20 Gbit/s |
|---|---|---|---|---|
| bare TCP by `send` | 33, 36, 30 | 84, 98, 86 | 206, 222, 209 | |
| **the roofline:** bare TCP, which may choose `sendfile` | 20, 21, 22; 0.81 | 60, 61, 55; 0.87 | 120, 133, 123; 0.84 | |
| 22c44a5d | 58, 47, 55; 1.13 | 120, 116, 119; 1.22 | 250, 231, 222; 1.62 | 194, 190, 191; 1.87 |
| every connection lends | 59, 50, 51; 1.13 | 119, 114, 117; 1.20 | 207, 229, 212; 1.56 | 190, 189, 190; 1.80 |
| results land | 51, 47, 51; **0.94** | 117, 112, 116; **1.17** | 190, 202, 211; **1.43** | 193, 194, 187; **1.71** |

- **The old baseline took 1.4 to 1.7 times as long as it should have.** On 8 hosts it made 22c44a5d look like 0.9 of bare TCP, when it had 0.53. Earlier pages' ratios to bare TCP are too kind by about that much.
- **Always lending** gains 0 to 4% of the cost, which three runs can't tell from nothing. It stays because it leaves one way to write a frame.
- **Landing** takes 3 to 17% off the cost. The wait falls by 0 to 7%, since the ranks' own passes, for the CRCs and the copy of their inputs, are as they were.

With both, Driftsum has 0.41, 0.51 and 0.61 of bare TCP's speed in the three unshaped columns, and had 0.38, 0.50 and 0.53.

## Choices

**A damaged slice is stored, too.** Checking first would keep the second pass, though from the cache. Nobody reads a slice before the node holds it, and the input that it may overwrite has been summed, so the next copy of the frame repairs everything.

**A lock for each slice,** which a reader holds while it copies. The loop waits for one only if a repeated frame, or the end of a try at the step, meets that very copy. The workers' barrier would have spared it that wait, but covers only the tasks that the loop has handed out, and not reads.
A prototype kept its list of results in a global variable, and named a result without its call's signature. A peer's slice of a *different* call could then have overwritten an array before the mismatch was noticed.

**What doesn't land,** and so keeps the store jobs alive:

| a slice that | why |
|---|---|
| goes to several ranks' arrays | Eight copies would keep a reader from its socket, and landing saves only one pass of nine. Not measured |
| comes by RDMA | A NIC's completions are read by one thread at a time. Not measured |
| comes by a relay | Its reader can't tell whether it is for this host |
| is compressed | Decoding costs far more than the pass |
| comes before the host's own call, or belongs to a result under 128 KiB | Its place isn't settled, or listing it costs more than the pass |

**A wrong guess:** at first a slice that must be passed on didn't land, since its block is still in the cache. But no socket can borrow a block. On a busy machine a seventh of all large frames were copied into their sockets,
which took 8% of the workers' time, and hardly any were once such slices landed. That takes another [6 to 12% off the cost](frames-in-a-stream.md#the-rule) in two shapes of three.

## Where the rest goes

By `perf` on 4 busy hosts with 20 buckets, before that last change, the loop had a seventh of the agent's time. It is flat: `malloc` is 7% of it, `memmove` 5%, and no function of ours much over 2%.
Of the workers' time, receiving takes 39%, sending 27%, sums and landing 19%, sleeping and waking 5%, and our other code 7%. About 9%, within the first two, is the kernel's work on single pages. An array of 3.5 MB has only one huge page, so one arena for a rank's arrays may save some of that.

In a model of the data path in C, reading straight from the socket into the result gained nothing over reading into a block in the cache.
