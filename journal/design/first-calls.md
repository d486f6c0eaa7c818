# A first call waits for fresh pages

**The problem.** A first call should take at most 1.3 times a later one. `thousand`'s took twice as long, and `fast`'s 1.5 to 2 times. We suspected page faults, connections or slow start.

## The cause

The simulator has the connections and the slow start, but no memory. Its first steps take 1.01 to 1.08 floors in `thousand`, `thousand-fast`, `healthy`, `fast` and `shards`, so the protocol is not at fault.
Then we cut `perf record` of the lab into steps. On an Intel Xeon VM, in ms of processor time:

| | first step | a later one | of the difference, clearing pages |
|---|---|---|---|
| `healthy`, the ranks | 6,900 | 760 | 4,100, and most of the rest is faults |
| `fast`, the agents' workers | 4,900 | 2,000 | 2,900 |

- **A rank claimed all of its input's copy before it sent a byte.** In `thousand` that is 32 GB, while the network idles. Then it took a fault for each page that it wrote.
- **An agent cleared its result's pages as the frames came.** On fast NICs that takes about as long as the frames do.
- **A VM pays several times over for a page that it has never touched,** since its host must supply it too. Our figure of twice came from fresh VMs, and no library can avoid that part.

| filling 512 MB of shared memory on that VM, ms of one thread; a second fill takes 100 | |
|---|---|
| `fallocate`, and then a fault for each page, as before | 420 to 490 |
| `fallocate`, and `MADV_POPULATE_WRITE` before each chunk | 350 to 450 |
| **only `MADV_POPULATE_WRITE`** | 270 to 320 |
| huge pages, which this VM had always given back to its host | 1,000 to 1,400 |
| `pwrite`, which needn't clear a page | 250, but the seal against writes forbids it |

## The cure

1. A copy's pages are populated chunk by chunk, as it is written. It is still claimed at once if it exceeds a 64th of the memory that is left, so that a shortage stays an error.
2. `empty` tells the agent its array's size, and a thread of the agent's populates a result of that size, under the same limit. It is only a guess, so nothing is reserved, and the usual sweep frees it.

| ms, on a quiet 32-core AMD EPYC (Zen 3), one run each | first step, 681f780 | now | a later step | now, over that |
|---|---|---|---|---|
| `thousand` | 6,956 | 6,012 | 5,535 | 1.09 |
| the same, as a fresh VM's first run | 10,600, 11,100 | 11,537 | 5,580 | **2.07** |
| `thousand-fast` | 1,642 | 1,287, 1,434; on a fresh VM 3,952 | 1,150 to 1,200 | 1.1 to 1.2; **3.3** |
| `healthy` | 596 | 548 | 520 | 1.05 |
| `shards` | 995 | 989 | 924 | 1.07 |
| `fast` | 280 | 217, 264, 264 | 205 to 235 | 1.0 to 1.3 |
| `open-shards-2` | 566 | 572, 614 | 455 | 1.26, **1.35** |
| `open-2` | 147 | 118, 120, 109 | 70 | **1.6 to 1.7** |

`open-2`'s first step no longer clears pages. We infer that its 45 ms go to starting workers, dialling stripes, and frames of 133 KB where 512 suit. `open-shards-2` gains nothing, since only one bucket's result is got ready.

## Options that lost

| | why not |
|---|---|
| a second thread that claims the copy's pages | [tried before](the-ranks-side.md#the-first-call), with no gain: it moves the work, and saves none |
| pacing a first call's copy too | Not built. No rate is known yet, and a paced copy must end within an eighth of `patience`, which is about what a thousand ranks take anyway. |
| a pool that is populated at `init` | its size would be a guess, or a setting |
| results for all shared arrays together | buckets take turns in the same pages, so most would be wasted |
