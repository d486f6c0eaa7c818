# DDP's overlap against Gloo, and a newcomer that could never catch up

## Overlap

`benchmarks/overlap.py`: 8 hosts, four NICs of 500 Mbit/s each, 105 MB of gradients, which need
0.74 s on the wire. The NIC slows at the first timed iteration. Seconds an iteration, every run:

| batch, iterations | load on 32 cores | compute alone | Driftsum | slow NIC | Gloo, split over NICs | slow NIC | plain Gloo |
|---|---|---|---|---|---|---|---|
| 384, 4 | 37 to 60 | 1.413 | 3.023 | 1.497 | 1.550 | 8.765 | |
| 384, 6 | falling from 122 to 13 | 1.221 | 1.377 | 1.397 | 1.499 | cut off | 1.939 |
| 384, 6 | about 15 | | 1.422 | 1.537 | | | |
| 256, 8 (Gloo: 3) | about 16 | 0.878 | 1.215 | cut off | 1.290 | cut off | |

The first row is from an earlier commit, on a busy machine. We take its 3.023 for their
doing, but did not show that. "Cut off" means that our own limit on the whole command ran out, as
it did for plain Gloo's slow NIC.

In the other rows Driftsum is ahead of Gloo when healthy, and keeps 99% and 93% of its rate with the
slow NIC. But at batch 384 the wire's time is 38% of compute plus wire. Batch 256 is nearer a half
(46%), so we ran it again at commit `887092e`, with one thread a rank. Every run, in order, with the
runnable tasks on 32 cores, ours included, sampled every 3 s:

| batch 256 | iterations | runnable: median, most | healthy | slow NIC |
|---|---|---|---|---|
| compute alone | 10 | with the next row | 0.660 | |
| Driftsum | 10 | 35, 112 | 1.343 | 1.516 |
| Driftsum | 10 | 55, 162 | 1.417 | 1.279 |
| Driftsum | 10 | 51, 97 | 1.478 | 1.295 |
| Gloo, split over NICs | 4 | 33, 135 | 1.391 | 7.874 |
| plain Gloo | 3 | with the row above | 1.574 | 7.689 |

With the slow NIC, Driftsum's mean of 1.363 s is 5.6 times as fast as the better Gloo, and can't be
told from its healthy 1.413. But healthy it is only level with the split Gloo, and with compute plus
wire (1.40), so these runs show no gain from overlap. The compute was timed in a calmer moment than
the rest. We suspected the copies into shared memory, the GIL, or the load.

### Where the time goes

It was the load. This is one rank's iteration on 16 idle cores, in ms from its start, at commit
`9becdbc`. The forward pass ends at 200, backward's compute at 635, and the iteration at 1,157.

| bucket | handed over at | which took | summed at | after the one before | least on the wire |
|---|---|---|---|---|---|
| 4 MiB | 231 | 2 | 325 | | 29 |
| 28 MiB | 358 | 2 | 625 | 300 | 206 |
| 28 MiB | 482 | 2 | 835 | 210 | 206 |
| 28 MiB | 592 | 2 | 1,056 | 221 | 206 |
| 12 MiB | 638 | 1 | 1,138 | 82 | 88 |

Handing a bucket over takes 2 ms, off the thread that runs backward, and all other threads of the
rank use 55 ms an iteration. Once the slowest rank has made its first large bucket, the wire is the
limit. So the backend had nothing to gain, and we changed nothing in it. What is left is the idle
wire before that bucket, which smaller buckets shorten. Every run on those cores, in seconds:

| | iterations | healthy | slow NIC |
|---|---|---|---|
| compute alone | 15 | 0.679 | |
| Driftsum | 15 | 1.137 | 1.185 |
| plain Gloo | 15, slow 3 | 1.545 | 8.875 |
| Gloo, split over NICs | 15, slow 3 | 1.229 | 7.730 |
| Driftsum, buckets of 4 MB | 10 | 1.048 | 1.076 |
| Gloo, split over NICs, buckets of 4 MB | 10, slow 3 | 1.131 | 7.837 |
| Driftsum, FSDP2 | 4 | 2.995 | 3.001 |
| Gloo, FSDP2 | 4, slow 3 | cut off | cut off |

With no core to spare (a load of 50 to 96), the same benchmark gave Driftsum 3.218 s, plain Gloo
3.356 and the split Gloo 2.629, and with the slow NIC 3.004, 8.741 and 9.185. FSDP2 took 10.6 s on
Driftsum and 8.4 s on Gloo, and with the slow NIC 10.0 and 20.4.

## `reduce_scatter` stayed an `all_reduce`

For 4.2 MB on 8 hosts of 100 Mbit/s, the medians of 7 calls were 623 ms for `all_reduce`, 619 for
`reduce_scatter`, 301 for `all_gather` and 369 for `broadcast`. The last two are within 10% of the
wire's time, and `reduce_scatter` could take half as long.

But then a committed result would exist only in parts, one on each host. The commit rule, a view's
cut and the history all rest on every survivor holding every committed result, so the saving needs
a second safety argument. It would spare FSDP2 a quarter of its bytes. We did not build it then.
[It came later](routes.md), once transactions had removed the history.

## A newcomer that could never catch up

The C test kills a rank while the others call `barrier` back to back. Under load the restarted rank
got `FellBehind`, which the test wrongly took for an error. But handling that as documented showed
a real fault: with three jobs on two cores, several runs were still without the rank after 60 s.

A rank catches up by skipping its compute. Members with no compute are as fast as it is, so its lag
wandered until it passed the history, and after `rejoin` the same happened again.

Slowing the members from the start would tax every comeback, and we did not build it. Instead a rank
that reaches no new least lag in 64 iterations applies from where it is. That is safe for the same
reason that the delay between applying and admission is: from then on its lag reads 0, so every call
carries real data. After the change, 42 runs of 42 in the same conditions ended within 2 s.

The cost: a rank whose link, not the lack of compute, keeps it behind is now admitted too, and the
others wait while it is handed what it missed.

## The figures for DDP and FSDP2

`python benchmarks/overlap.py --hosts 8 --rail-mbit 500 --batch 256` trains a DDP model of 105 MB on 8 hosts of the lab, each with four
NICs of 500 Mbit/s. An iteration has 0.57 s of compute, and its gradients need 0.74 s on the wire.
These are iterations an hour, from two runs on a quiet machine of 32 cores, as recorded in commit b23089b.

| | healthy | one NIC of four at a tenth |
|---|---|---|
| the compute alone | 6,470; 6,211 | |
| Driftsum | 3,315; 3,253 | 3,344; 3,060 (94%) |
| Gloo, given all four NICs | 2,540; 2,330 | 409; 400 |
| Gloo, with a hook that splits each bucket over the NICs | 3,012; 2,679 | 469; 463 |

From DDP's first full bucket to its last, the NICs are busy all the time. Smaller buckets start them
sooner: `bucket_cap_mb=4` gained 8%, for Gloo too. Leave the agent a core of its own: where every core is taken, the
lead over a healthy Gloo is lost. [The journal](pytorch-overlap.md) has every run.

For S bytes of weights, an FSDP2 iteration (two gathers and a scatter) moves 3 S through each host, which is the least.
The model above makes 1,202 iterations an hour under FSDP2, and 1,200 with the slow NIC
(`python benchmarks/overlap.py fsdp --hosts 8 --rail-mbit 500 --batch 256`, as recorded in commit e03cea6).
