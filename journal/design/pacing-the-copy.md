# Copying the input no faster than the network takes it

Figures are from the lab on a quiet 32-core machine, one run of 4 to 12 steps each (`driftsum lab SCENARIO --steps N`).

## The problem

`healthy` took 532 ms where the simulator said 518, and `thousand-healthy` missed its aim. Ranks returned from a step within
3 ms of each other and slept equally long, but their next calls were 20 ms apart, and 310 ms apart among 1,000. The first
to wake copied their whole 32 MiB, and kept the others, and the agents, off the processors. Nothing needs those bytes so
soon: a host sends 125 MB a second.

## What was tried

A rank sleeps between chunks, so as to copy at a multiple of its host's rate. *Spread* is from the first call to the last.
The floor counts from each host's arrival, so less spread raises it: the honest measure is the sum, first call to last return.

| copy rate over host rate | `healthy`: ratio | spread + wait, ms | `thousand-healthy`: ratio | spread + wait, ms |
|---|---|---|---|---|
| all at once | 1.113, 1.109 | 559, 557 | 1.181 | 6,277 |
| 8 | 1.105 | 556 | | |
| 4 | 1.078 | 543 | 1.186 | 6,283 |
| 2 | 1.078 | 544 | 1.134 | 6,032 |
| 1.4 | 1.094 | 554 | 1.126 | 6,010 |
| 2, but only for the first 30 or 300 ms | 1.082 | 546 | 1.162 | 6,181 |

At 4, a thousand ranks still ask for more than the memory can do. It is 1.5.

## Where the rate comes from

| | why not |
|---|---|
| the agent asks for more as it needs it | On-time ranks of a host with a late one would wait with their input half copied, and look absent too. |
| the rank times its own past calls | Those include waiting for others, so a rank that had waited would be slow when it was late itself. |
| **the agent's measured rate, and the result's progress as a safeguard** | chosen |

After a run of tiny steps the measured rate is far too low. So the copy also stays three times as far as the result has
come, and ends within an eighth of `patience` whatever happens. An asynchronous call copies at once, since its caller has other
work. A wait that fails copies the rest first, because the call stays bound to its bytes.

## A mistake

Paced, the ranks returned 7.5 ms apart. I blamed the last blocks of the result, and made them eight times smaller, which cost
6 ms more. In fact the agent showed early parts of a result only to ranks that had handed over everything, so the first third
was copied after the commit, and the safeguard above did nothing. Now they return 1 ms apart.

[A review](../checking/review.md#a-second-review) found two more. The safeguard counted only what was copied early, so it did nothing for
a call with a separate output. And only a call's own wait copied its input, so a signal handler that waited stopped the copy.

## A host with little to copy

Pacing began at 4 MiB, and a sum of 5 MB lost to Gloo while smaller and larger ones won. So a copy is now paced only if the host's ranks have 32 MiB between them. With 8 ranks that is 4 MiB each, as before.
These are median times unpaced over paced, on 4 hosts of one rank at 400 Gbit/s, [with the two taking turns](small-calls.md#a-second-pass).

| bytes | 4.6 M | 5.2 M | 9 M | 23 M | 50 M |
|---|---|---|---|---|---|
| `all_reduce` | 0.75 | 0.75 | 0.82 | 0.93 | 1.03 |
| `reduce` | 0.74 | 0.76 | 0.80 | | |
| `broadcast` | 0.89 | 0.88 | 0.92 | 1.00 | 0.94 |

Hosts of 2 to 7 ranks were not timed. Inputs of 4 to 32 MiB are copied sooner there too.
