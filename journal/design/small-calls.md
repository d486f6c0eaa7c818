# How can a small call take less time than Gloo's, although it commits?

**The problem.** A sum of 4 KiB on 8 hosts took 4 times as long as Open MPI's. Between hosts, every PyTorch call that only moves bytes lost to Gloo, by up to 2 times on a quiet machine and 10 on a busy one.
Such a call is a chain: Python, the rank's socket, three hops between agents, and the same way back. No link was most of it, so each was shortened.

**Where it stands.** Most collectives of 4 KiB now tie with Gloo or beat it. Messages, and larger calls that only move bytes, still lose by up to 2.1 times. The committed sum of 4 KiB has hardly gained on 2e0c33d.

All figures are from a quiet virtual AMD EPYC with 32 cores, with hosts joined by veth.

## Beside Gloo and Open MPI
`benchmarks/beside_gloo.py` on 4 hosts, at sizes that nothing was tuned to except the first. A cell is our time over Gloo's: *2e0c33d → the range of three runs*, in turn.
2e0c33d's figure is the better of two runs, since its third overran the time allowed.

| bytes | 4,096 | 70,000 | 450,000 | 1.4 M | 5 M | 23 M |
|---|---|---|---|---|---|---|
| `all_reduce` | 0.73 → 0.21-0.22 | 0.75 → 0.26-0.31 | 0.94 → 0.59-0.64 | 1.28 → 0.74-0.80 | 1.17 → 1.08-1.10 | 0.55 → 0.47-0.59 |
| `reduce_scatter` | 0.63 → 0.21-0.26 | 0.56 → 0.20-0.26 | 0.77 → 0.34-0.41 | 0.74 → 0.42-0.43 | 0.60 → 0.52-0.56 | 0.34 → 0.28-0.40 |
| `all_gather` | 1.19 → 0.35-0.39 | 0.97 → 0.42-0.44 | 1.19 → 0.69-0.88 | 1.41 → 0.74-0.90 | 1.21 → 0.88-0.92 | 0.64 → 0.41-0.62 |
| `broadcast` | 3.33 → 0.85-0.98 | 3.33 → 1.07-1.36 | 2.31 → 1.08-1.42 | 1.36 → 0.84-0.93 | 1.08 → 0.97-1.02 | 0.47 → 0.41-0.49 |
| `all_to_all` | 2.84 → 0.78-0.88 | 2.60 → 0.80-0.95 | 2.75 → 1.44-1.56 | 2.59 → 1.31-1.53 | 1.79 → 1.04-1.12 | 0.78 → 0.61-0.98 |
| `send`, `recv` | 4.89 → 1.48-1.56 | 5.03 → 1.58-1.91 | 4.22 → 1.38-1.53 | 2.24 → 0.92-1.21 | 1.58 → 1.18-1.37 | 0.64 → 0.45-0.76 |
| `reduce` | 1.15 → 0.38-0.40 | 0.89 → 0.43-0.56 | 1.50 → 0.96-1.02 | 1.84 → 1.20-1.24 | 1.60 → 1.53-1.66 | 0.62 → 0.52-1.25 |
| `gather` | 3.42 → 0.92-1.08 | 3.25 → 0.91-1.01 | 2.78 → 1.03-1.07 | 2.54 → 1.03-1.23 | 2.01 → 1.20-1.26 | 0.68 → 0.60-0.86 |
| `scatter` | 3.77 → 0.99-1.13 | 3.44 → 0.95-1.26 | 3.45 → 1.32-1.63 | 2.42 → 1.11-1.25 | 1.72 → 1.59-1.73 | 0.94 → 0.91-1.61 |
| `barrier` | 1.68 → 0.55-0.59 | | | | | |

| in the same runs | the peer | 2e0c33d | now |
|---|---|---|---|
| `small`, mean µs (Open MPI) | 124 to 144 | 489, 499, 638 | 502, 471, 463: **3.7 to 4.0 times** |
| the same in an iteration, with `max_missing` at 0 | | 533, 506, 491 | 296, 335, 306: **2.4 to 2.7** |
| `init_process_group` and a barrier, ms (Gloo) | 7 to 15 | 1,490, 1,640 | 49, 50, 50: **4.4 to 6.9** |

## Each change by itself
### The protocol
`small`, mean µs, in two rounds of an earlier sitting. Each row adds to the one above. The first figure was disturbed.

| | | |
|---|---|---|
| one owner, then acks from all to all | (1,286), 554 | 3 hops. The owner sends 14 messages, and the others 8, besides the transport's acks |
| the sum is [swapped](../../crates/protocol/src/collective/transfer/swap.rs) in quads | 567, 515 | 3 hops, 11 messages a host |
| its frames are [light](../../crates/protocol/src/transport/light.rs) | 536, 452 | no packets that are only acks |
| the commit goes by quads | 475, 417 | 4 hops, 8 messages |
| in an iteration: with a commit; **without** | 466, 408; **330, 253** | 2 hops, 4 messages |

The last sitting's 463 to 502 is above this one's 417 to 475. Other changes lie between them, and the gap was not traced.

- **Quads, and not recursive doubling.** An earlier prototype had a hop cost as much as two more sends. Then 4 x 2 ties with 2 x 2 x 2 on veth, and has fewer hops for real networks. It also serves any 32 hosts, whoever is absent. Doubling was not built again.
- **The commit by quads costs a hop,** so a host chooses it only if its round trips are short, and hosts need not agree. In the simulator, with 16 hosts, a tiny sum went from 1.46 ms to 0.93 where agents are charged for their work, and from 0.48 to 0.57 where they aren't.
- **Only a lone step is swapped.** A swap moves up to five times the bytes of rotating owners, which many small tensors in flight would pay.
- **Light frames measure nothing.** If all small frames were light, a job of small calls would never learn of a slow NIC. So one goes the usual way every 20 ms.
- **No commit, but not for an attempt's first sum across replicas.** A host could release that sum and be dropped, while the others go on and get the sum without it. That would break the promise that all who get a provisional result get the same bits.
  So the commit goes only once every rank in the step would abort at a loss anyway, or if `max_missing` allows no loss. My first version had each host object to a carry-over until lazy acks had come. The ranks' own objection made that code unreachable, and it went.

### Polling
Only the third call of a burst was polled for. Now a lone small call is, from its start. Over Gloo's time, in one run each:

| | `all_reduce`, 4 KiB; 300 KB | `all_gather` | `broadcast` | `send` |
|---|---|---|---|---|
| only in a burst | 0.33; 0.73 | 0.48; 0.81 | 0.92; 1.65 | 1.37; 1.75 |
| for a lone call too | 0.18; 0.44 | 0.33; 0.67 | 0.83; 1.27 | 1.17; 1.90 |

It costs up to 3 ms of a core for such a call, in the rank and in the agent. On a busy machine small calls took milliseconds, probably because each yield gave a time slice away. So polling now rests after a yield of a millisecond.
That changes nothing on a quiet machine. **Its gain on a busy one was not measured by itself.**

### PyTorch
A blocking operation [runs with no `Task`](../../python/driftsum/torch/_backend/direct.py) while nothing else is under way. With the library stubbed out, on a busy machine, `all_reduce` went from 56 µs to between 42 and 47, of which our own code from 28 to 12.5.
PyTorch's dispatcher and flight recorder take 17 with a backend that does nothing. Returning no `Work` would save 4 more, but the flight recorder would then never say "completed".

### Calls of 0.3 to 4 MB
`benchmarks/arrays.py` on 4 hosts, µs in two runs:

| | `all_reduce`, 1.1 MB | 3.7 MB | `send`, 1.1 MB | 3.7 MB |
|---|---|---|---|---|
| before | 1,935, 1,764 | 5,486, 4,882 | 934, 977 | 2,287, 2,005 |
| slices of at most 256 KiB, and the input in small chunks | 2,030, 2,214 | 4,274, 4,304 | 1,121, 929 | 1,565, 1,738 |
| or streaming stores from 100 KB on | 1,716, 1,412 | 5,335, 4,869 | 955, 598 | 1,688, 1,637 |
| **both** | 1,976, 1,592 | 4,078, 3,769 | 606, 636 | 1,540, 1,457 |
| and slices and blocks of half that | 1,536, 1,725 | 4,027, 3,759 | 641, 680 | 1,719, 1,631 |
| both, and no workers up to 4.5 MB | 2,004, 1,665 | 5,834, 5,822 | 897, 790 | 1,610, 1,748 |

This processor is slow to pass a cache line between cores. Where all cores share one cache, streaming may lose a little, which we could not measure.
A rank that is alone on its host now also checks a message or a gather while it arrives. That was not timed by itself.

**What failed:** `sendfile` on a lane's first connection ([the patch](small-calls-sendfile.patch)). A sum of 1.3 MB on 2 hosts took 1,873 and 2,168 µs with it, and 1,103 and 1,107 without.

### Start-up
An agent that probed its seed just before that listened waited 50 ms. A small job now tries again after a few, which took 84 ms to between 34 and 50. Most of the rest is imports, and PyTorch's search for our entry point.

## A second pass
Two runs of one commit differ by more than most changes gain. So a trial build read its constants from a mapped file, and the variants took turns from call to call, in a shuffled order ([the patch](small-calls-trials.patch), on ad576f47).
A variant that changed nothing mostly came within 3% of the base, and at worst 7%. Each figure is the change in the median time on 4 hosts, over the calls that it concerns.

| change | by itself | kept? |
|---|---|---|
| [no pacing unless the host has 32 MiB to copy](pacing-the-copy.md#a-host-with-little-to-copy) | sums of 5 MB: -25% | **yes** |
| a message's `Line` and group are kept for the next one | `send`: -12% at 4 KiB, -6% at 90 KB, -4% at 600 KB | **yes** |
| a list of tensors is joined with one question to its storage | `gather`, `scatter`: -1 to -3% | **yes**, though that is within the noise |
| a separate output is written as its parts come, and not after the commit | -5 to -7% at 600 KB, and -11 to -16% at 5 MB; `scatter` 0 | no: see below |
| polling for calls of any size; a worker polls for 0.5 ms; both | at 5 MB: up to -8%; -7%; -9% | no: each costs a core, also where ranks need it |
| a rank that drops its result doesn't check it | `reduce`: -2 to -7% | no: it needs a third kind of call |
| streaming stores into the caller's output | up to -6% | no: the program would then read it from memory |
| no `Partial` notices below 32 KiB; streaming stores from 8 KiB | 0 to -3%; 0 to -5% | no: within the noise |
| first chunks of 256 or 512 KiB; chunks that never grow; shorter turns; waking workers sooner; polling without yields or rests | noise | no |
| no workers up to 3 MiB | at 2.3 MB: `send` -17%, sums +17 to +23% | no |
| workers from 200 KB | at 600 KB: +11 to +62% | no |
| a thread for each 1 or 0.5 MiB of a copy | at 2.3 MB: up to +13% and +26% | no |
| no streaming stores | up to +18% | no |
| link-time optimisation in one unit | not timed: the build had not ended after 340 s, where it takes 130 | no |

**Writing a separate output early.** The trial had no undo, so a call that failed would have spoilt the output. A real one must first copy the output aside, which costs a pass and as much memory again. The figures are an upper bound.

**A wrong guess.** A call of 4 KiB takes 37 to 48% longer after a sleep of 6 ms, although a barrier comes between. I suspected that the kernel woke the agent on its rank's core.
But pinning the two apart changed nothing. After a call of Gloo's, polling right through the pause gained at most 11%, and leaving a shared core lost up to 11%. Cold caches are the likelier cause.

**The three that were kept, together.** Our time over Gloo's in three runs of each commit in turn, at new sizes. Most cells stayed within the scatter, and these runs gain less than the trial did.

| | ad576f47 | 6378eddf |
|---|---|---|
| `all_reduce`, 6.5 MB | 0.99 to 1.02 | 0.83 to 0.94 |
| `reduce`, 6.5 MB | 1.47 to 1.48 | 1.10 to 1.20 |
| `send`, 4 KiB; 380 KB | 1.52 to 1.91; 1.48 to 2.32 | 1.29 to 1.58; 1.60 to 1.79 |
| `broadcast`, 1.3 MB, whose path has hardly changed | 0.98 to 1.04 | **1.06 to 1.21** |
| `scatter`, 19 MB, which has only 5 samples a run | 1.04 to 1.94 | 0.90 to 2.10 |
| start-up | 3.8 to 5.6 | 4.3 to 5.6 |
| a tiny iteration of `Replica`, over DDP's | 0.63 to 1.19 | 0.79 to 1.14 |
| `small`, µs; Open MPI took 113 to 155 | 416 to 485 | 431 to 662 |
| the same in an iteration | 250 to 301 | 256 to 274 |

**Slices are too small in a job with pauses, which is the largest loss that is left.** A sum of 600 KB took 1.15 ms among calls that came back to back, and 2.1 ms on the same machine in turns with Gloo's.
These are three runs of each variant at 600 KB, over Gloo's time:

| | `all_reduce` | `all_to_all` | `send` | `scatter` |
|---|---|---|---|---|
| ad576f47 | 0.61 to 0.77 | 1.34 to 1.48 | 1.45 to 1.56 | 1.43 to 1.68 |
| no `Resting` in the loop | 0.64 to 0.68 | 1.06 to 1.40 | 1.31 to 1.49 | 1.37 to 1.56 |
| four workers from the start | 0.61 to 0.68 | 1.24 to 1.44 | 1.23 to 1.60 | 1.27 to 1.62 |
| `frame_bytes` is at least 256 KiB | **0.37 to 0.48** | **0.89 to 1.05** | 0.97 to 1.45 | **0.93 to 1.29** |

A slice's size follows the measured rate, so short calls with pauses probably measure a fast link as slow. A fixed floor would ruin slow links. The fix belongs in the transport's estimate, and was not built.

**Where the rest goes.** With the library stubbed out and a cold cache, on a busy machine, PyTorch takes about 35 µs of a call and our Python 40 to 80. In `small` the agent spends half of its time in the kernel, and no function of its own has over 2%.
A third of start-up's processor time is PyTorch's search for entry points, and nearly 60% our 50 imports.

## What is left
- A message needs two hops between agents and two sockets to them, where Gloo writes to one socket. Matching it would take a message with no commit, and so a weaker promise.
- Each byte crosses between cores three times, and Gloo's once. Receiving straight into the result would save a copy.
- `reduce` is an `all_reduce` whose result most ranks drop. A rank's own part of a `scatter`, `gather` or `all_to_all` goes through its agent.
