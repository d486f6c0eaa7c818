# A PyTorch backend with no thread for each operation

**The problem.** Each operation ran on a thread of its own, and waited there. So 80 buckets took 84 threads, and a sum of 4 KiB took 290 µs where the library under it takes 28.
An independent check found 19 of 31 calls slower than Gloo's, by up to 6 times. Start-up imported PyTorch's compiler and FSDP, which took 2 s.

**The decision.** An operation is a generator that yields its calls. The caller's thread makes them, and whoever sees them end runs the rest.

| the caller | who finishes the operation |
|---|---|
| makes a synchronous call | the caller, inside the library's blocking call |
| waits within a tick of 50 ms, as `send` and `recv` do | the caller, which claims it |
| asks for a future, polls, waits on another thread, or drops the `Work` | the library's one thread, through the call's callback |

There are at most three more threads: for futures' callbacks, for the tick and Ctrl-C, and for CUDA. `tolerant.py` wraps the plain group in `Replica`'s rules, and a plain job runs none of them.

An operation now pauses only if somebody is waiting when it times out. Otherwise it stays in flight, which replaced two ways of resuming it.

## Figures
`python benchmarks/beside_gloo.py`, on a quiet AMD EPYC of 32 cores. A cell is our time over Gloo's, as *2e0c33d → the thin backend*, each the median of three alternating runs.
This sitting came before the work on the cost of a byte, and 2e0c33d has no check for corrupt memory, which is the likely reason why large calls lost ground.

| 4 ranks | one host, 4 KiB | one host, 1 MiB | 4 hosts, 11 MB | 4 hosts, 64 MiB |
|---|---|---|---|---|
| `all_reduce` | 0.48 → 0.20 | 0.39 → 0.37 | 0.60 → 0.66 | 0.50 → 0.74 |
| the same in 80 buckets | 0.34 → 0.11 | 0.29 → 0.12 | | |
| `reduce_scatter` | 0.26 → 0.16 | 0.47 → 0.38 | 0.33 → 0.40 | 0.19 → 0.26 |
| `all_gather` | 1.12 → 0.38 | 0.93 → 0.54 | 0.62 → 0.69 | 0.27 → 0.29 |
| `broadcast` | 2.78 → 0.72 | 1.21 → 0.83 | 0.52 → 0.67 | 0.40 → 0.44 |
| `all_to_all` | 2.54 → 0.64 | 2.21 → 1.66 | 0.95 → 1.06 | 0.63 → 0.67 |
| `send`, `recv` | 4.56 → 1.89 | 2.34 → 1.96 | 0.69 → 0.83 | 0.59 → 0.51 |
| `reduce` | 0.96 → 0.33 | 1.26 → 0.70 | 0.81 → 0.85 | 1.02 → 0.58 |
| `gather` | 2.95 → 0.81 | 2.26 → 1.36 | 0.90 → 1.05 | 0.20 → 0.22 |
| `scatter` | 2.96 → 0.86 | 2.32 → 1.13 | 1.16 → 1.34 | 0.71 → 0.99 |
| `barrier` | 1.52 → 0.47 | | | |

On one host, start-up with a store that is up already went from 196 times Gloo's 8 ms to 4.5. A tiny iteration took 0.39 to 0.60 of DDP's on Gloo, and 0.75 to 0.97 under `Replica`.

A second sitting, with all of the work on the data path, had small calls on 4 hosts that shared 12 cores:

| | 4 KiB | 1 MiB |
|---|---|---|
| `all_reduce` | 0.33 → 0.21 | 0.97 → 0.75 |
| `reduce_scatter` | 0.29 → 0.20 | 0.69 → 0.43 |
| `all_gather` | 1.30 → 0.62 | 1.30 → 0.90 |
| `broadcast` | 3.43 → 1.11 | 1.52 → 1.25 |
| `all_to_all` | 2.88 → 0.88 | 2.52 → 1.44 |
| `send`, `recv` | 6.00 → 1.84 | 2.36 → 1.67 |
| `reduce` | 0.95 → 0.50 | 1.37 → 1.01 |
| `gather` | 3.46 → 1.11 | 2.56 → 1.57 |
| `scatter` | 3.66 → 1.18 | 2.70 → 1.63 |
| `barrier` | 1.92 → 0.67 | |

Start-up went from 1.6 s to 84 ms there, which is 9 times Gloo's. The independent check's own script takes the slowest rank's time, in separate jobs. Its medians were at most 0.88 for every call of 4 KiB,
but at 1 MiB 1.17 for `all_reduce`, and up to 1.91. Its start-up includes connecting to the store, and scatters too much to judge: 290 to 980 ms, against Gloo's 14 to 600.

**Small calls between hosts lose more on a busy machine.** With every core taken, on 4 hosts at 4 KiB and 1 MiB, two single runs gave 0.5 to 2.6 for `all_reduce`,
0.6 to 1.3 for `all_gather`, 1.5 to 5.4 for `broadcast`, `all_to_all`, `gather` and `scatter`, and 2.8 to 10.5 for messages. At 280 MB, `all_reduce`, `reduce_scatter` and `all_gather` took 0.14 to 0.22 there.

## Each change by itself
These are from a busy machine, and rough.

| change | before | after |
|---|---|---|
| the caller claims an operation that it waits for at once: an asynchronous sum of 4 KiB, 2 ranks | 170 µs | 108 |
| the same, for `send` and `recv` (the first figure was the noisiest) | 484 µs | 94 to 130 |
| polling PyTorch's store after 1 ms, and not 5: the start of a torchft quorum of 3 | 51 ms | 21 |
| `sysconfig` is asked only if the agent isn't beside the package | 7 ms of start-up | none |

FSDP2's CPU buffers are now shared with no change to a script. That was not timed by itself.

## Wrong guesses, and what failed
- **It is not smaller.** We expected to lose 1,500 lines, and the backend grew by about 100. The library does order and pause *calls*. But the lines are in what PyTorch adds: a result that must be copied after a timeout,
  a second call that depends on the first, the errors of dropped `Work`s, the order of callbacks, and PyTorch 2.11. Each is documented, so fewer lines would take fewer promises.
- **`callers.py` stays.** Its two uses in `get_future` are gone. The others tell what PyTorch passes no argument for, such as `SyncBatchNorm` and the set-up of DTensors.
- **Holding later operations back for a future's callbacks protected nothing.** The ranks compare which callback made each call, and that alone keeps the calls apart. The wait of up to 5 s is gone, and a script's own DDP hook has many buckets in flight.
- **The caller's thread runs signal handlers.** A handler that waited for the operation which it had interrupted would have hung for ever. It now gets an error, or closes without waiting.
- **A claimed receive didn't say that its rank was waiting,** so the rank was dropped as late. `test_a_receive_of_pytorch_excuses_only_a_rank_that_waits_for_it` caught that.
- **The import that start-up no longer makes moved to the first timeout,** through the flight recorder's stacks, and delayed its error by 1.7 to 5 s. An independent check found that. The dump now keeps the compiler out.
- **Writing checkpoints with four threads is not built.** PyTorch's writer took 0.53 s for 1 GB with them, and 1.6 without. But it then copies from a GPU in another way, which we could not try.

## CUDA
One thread polls the events of all inputs, copies them into pinned shared memory, and copies results straight from the agent's. So results need no pinned buffer.
**None of this has run on a GPU.** `tests/backend/imitated_gpu.py` runs the code on CPU tensors, which checks its bytes and its pool, but not the order of streams or the speed.

## What is left
Python and PyTorch's dispatcher still add about 50 µs to a call, spread evenly over some 60 functions. The calls that lose to Gloo only move bytes.
Gloo writes those straight to a socket, while ours are copied to the agent, committed, checked and copied out, one after the other.

## Callbacks, and CUDA tensors, in full

An asynchronous call returns once it has handed its input to the agent. The callbacks of futures run on one thread, in order. They may make calls, and wait for operations and futures, but one that blocks in any other way holds the rest up.
A callback's call raises, and stops its group, if the program has started a later operation in that group. It may have been in time on another rank, so the ranks compare which callback made each call, and raise `Mismatch` rather than pair the wrong ones.
For that Driftsum wraps `then` and `add_done_callback` of PyTorch's futures. To make a callback run at once, call `wait()` before `get_future()`. PyTorch's own hooks need nothing.

A CUDA tensor is copied into pinned memory that the agent maps too. Its result is borrowed, and copied to the GPU straight from the agent's memory.

- An asynchronous call returns at once. One thread of Driftsum's polls for the work that was on the
  caller's stream, and then copies on a stream of its own. The caller's stream never waits for it.
- `Work.wait()` blocks the calling *thread* until the result is on the GPU, as with Gloo and unlike
  NCCL, because that is the only way for an error to reach it. Any stream may use the result then.
  So DDP overlaps fully. FSDP2 makes synchronous calls, during which the GPU runs only the kernels
  that it has been given already.
- Pinned buffers are reused, and kept until the process group is destroyed.
- A call can't be captured in a CUDA graph, and raises an error that says so.
