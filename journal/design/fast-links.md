# Fast links: threads, copies and pages

**The problem.** `driftsum lab scenarios/unshaped.toml` (4 hosts x 4 ranks x 280 MB) is limited by processors and memory,
not by links. Open MPI takes 497 ms. The aim was 350.

**All figures here are from a 32-core machine on which 5 to 37 other tasks were runnable**, so only large differences mean
anything. They need repeating on a quiet one.

| agent | wait, ms | processor-seconds a GB | runnable tasks |
|---|---|---|---|
| one thread (6 steps) | 827 to 1,146 | 1.3 | 23 |
| threads that fork and join in each turn (19 steps) | mean 455 | 1.9 | 16 to 28 |
| threads that work while the loop goes on (last 8 of 10 steps) | 297 to 343 | 2.2 | 6 |
| the same, copying past the cache, with the node's later and smaller windows (5 runs of 19 steps) | means 378, 345, 386, 481, 382 | 1.6 to 1.9 | 12 to 21 |
| the same with frames of 512 KiB instead of 256 (2 runs) | means 327, 323 | 1.6 | 19 to 20 |
| the same with frames of 1 MiB (2 runs) | means 332, 322 | 1.5 | 16 to 17 |

A wait of 325 ms is 10.3 Gbit/s a host each way. With 1 MiB frames and 14 runnable tasks, one short run held 244 to 262 ms.

**Fork and join lost.** It was the simpler design: all ready lanes are read in parallel, then the node runs, then all writes
and sums run in parallel. But reading took 190 to 210 ms a step, against 120 on one thread. A turn brought only about
1.4 MB, and each phase waited for its slowest thread. Now a large read, write, sum or store is a job for a small crew, and the
loop waits only where it must: for the stores that a notice is about to show, and before it gives an input back. A sum
and the store that uses it stay on one thread.

**When threads start.** Being busy is not enough. On an overloaded machine every loop looks busy, and more threads would
make that worse. So a loop must also be receiving 250 MB/s. Agents on slow links stayed at one thread under a load of 110.

**The ranks' copies are the largest cost**: 28% of all samples, against 10% for the sums. Sixteen threads that each copied
252 MiB in parts of 4 MiB took 85 to 121 ms with `memcpy`, and 57 to 75 ms with streaming stores (in a later run, 57 to 79
against 46 to 56). So large buffers are now written past the cache, going in, in the agent, and coming out. The ranks have
handed over all their input about 45 ms after they call.

**What is left is the window.** From then on results came at an even pace, and larger frames or a fourfold window both
quickened it. A frame waits for a thread at both ends, which looks like a queue to the node, and so its window stays small.

**Fresh pages cost 20 times as much as filling them**: 270 ms for 280 MiB of shared memory against 12, and 110 ms to free
them. So results' room is reused, and the first two steps were slow: a result is still in the history when the
next one comes. Now, once the first is done, another thread touches the room for the second. Four runs each of `unshaped`, in turn, on
16 cores of a machine whose load fell from 86 to 25 meanwhile:

| ms | second step | median step | mean |
|---|---|---|---|
| before | 1,192, 764, 670, 509 | 500, 386, 375, 292 | 514, 401, 399, 308 |
| with the spare | 461, 594, 561, 314 | 380, 421, 371, 280 | 383, 425, 389, 281 |

The second step went from 1.7 to 2.4 times the median to 1.1 to 1.5. That is about 3% of a mean over 19 steps, which is less than
these runs differ by, and nothing to a long job. A size that never recurs gets its spare too, so only results of 32 MiB to 1 GiB do.

**Wrong guesses.**

- Huge pages (`MADV_COLLAPSE`). They cut a reader's first pass from 40 ms to 11, but took anything from 94 to 686 ms to
  make, and sums over them were no faster. Left out.
- The size of the strips in which a sum is worked out. From 512 bytes to 256 KiB, and against a hand-fused loop, the differences were
  within the noise. They stay at 2 KiB.

**Small steps.** `scenarios/small.toml` had mean waits of 0.78, 1.20, 0.83, 0.93 and 0.83 ms with 12 to 17 other tasks
runnable. Two thirds of the agents' time is in the kernel and no function of ours stands out, so a gain must come from
fewer packets.
