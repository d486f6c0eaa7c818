# How can HSDP's sums run beside backward?

**The problem.** FSDP2 calls `all_reduce` synchronously, once a layer. NCCL holds up a side stream there. Driftsum held up the thread that runs backward, so a step took 1.73 times as long as one with no sums.

| option | result |
|---|---|
| Return from the call at once, and wait at the end of backward | A prototype took 1.16. It is right only while FSDP2 makes plain views of the sum: not with a cast, a division, padding, offload or accumulation. |
| Do those steps ourselves after the wait | Not built. It repeats 80 lines of PyTorch's that change with each release, and any difference is a wrong gradient. |
| **Run FSDP2's own function twice** | The first time it stops before the sum, as it does under `set_requires_all_reduce(False)`. The second time its collectives are stand-ins that hand it the result. |

The bits equal those of synchronous sums for five mixes of types and five kinds of step (`tests/backend/test_overlap.py`).
It replaces one private function of PyTorch's, and only if that has the parameters that we know. Layers with a script's own hooks wait as before.

A sum that won't become the gradient takes memory until it is finished, so at most eight of those are open. Finishing whichever had arrived would be faster, but ranks would then meet an error in different layers.

**A wrong guess.** With replicas of one rank, the second call still allocated and copied a whole layer for nothing. Its input is now empty.

## Figures

A step over one with no sums, in three runs of `benchmarks/hsdp.py`'s jobs at 08207ae, side by side on a quiet machine of 32 cores. The goal was 1.2.

| | float32 | summed in bfloat16 | two passes a step |
|---|---|---|---|
| the bare backend | 1.18, 1.18, 1.23 | 1.19, 1.24, 1.25 | 0.93, 1.04, 0.94 |
| `Replica` | 1.26, 1.15, 1.18 | 0.94, 1.21, 1.14 | 1.03, 1.02, 1.05 |

The step with no sums varies by a tenth, and so some figures are under 1. Steps of one pass took 508 to 574 ms. Gloo took 851 ms, or 1.87, in one run on a busy machine.
