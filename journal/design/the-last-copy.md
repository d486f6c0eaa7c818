# The last copy, and what is left of processor time

A second look at [three misses](../measurements/the-second-round-measured.md). **It changed no code.** Figures are from a quiet 32-core AMD EPYC (Zen 3), unless they say otherwise.

## PyTorch's buckets

Copying results out takes 1.1 of the 11.4 processor-seconds of a step of `open-shards-2`, and overlaps with the next bucket's transfer. [Four ways to save it](busy-is-not-slow.md#the-last-copy) had lost already.
We thought these through, and built none:

| option | what would go wrong |
|---|---|
| put the borrowed result in an `all_reduce`'s future, and leave DDP's bucket alone | The backend can't tell DDP's own call from that of a hook, which may read the bucket afterwards. It would take its input for the sum, with no error. |
| the same in `average_hook` only | Right, but DDP keeps each future's tensor until the next iteration, so the agent would need pages for two whole gradients. A wrapping hook that scales the result in place would crash. With `gradient_as_bucket_view` DDP makes the copy itself. |
| inside an iteration, copy parts of a result over a shared input as they come | It hides the copy, and saves nothing. A duty that has moved may still read that input, and would give a named partial sum a second value. |
| lend a result writable, to a rank that is alone in its group on its host | `sendfile` may still hold those pages for a repeated frame. FSDP2 and DDP would not adopt them anyway: they keep views of their own buffers. |
| borrow in `Replica`'s buckets of sharded parameters, which are copied once more | Safe, but only on the CPU, and all results would be held until backward ends. |

On a GPU the copy that matters is into pinned memory. Pinning the agent's segments read-only would save it, and is the option to try next. It needs a GPU to test on.

## Processor time

| | runs | aim |
|---|---|---|
| `thousand-fast`, floors | **1.388** as a fresh VM's first run, whose first timed step took 2.14; then 1.334 | 1.35 |
| `open-2`, borrowed | 57.7 ms, and bare TCP 31.85: 0.55. Earlier sittings gave 0.51 and 0.53 | 0.55 |
| `open-shards-2`, processor seconds a GB | 2.17 | f7d8a68's 1.86 |

- **`thousand-fast`'s profile is still flat.** Cut to 48 hosts on an Intel Xeon, half of all samples are in the agents' kernel time. No function of ours has more than 2%, and the largest of the protocol's has 1.5%.
- **We had blamed `open-shards-2`'s cost on its speed alone**, since more threads share the memory. That is only part of it. With both commits held to 20 Gbit/s, five steps cost 1.95 against 1.76.
- Some of that is fresh pages. f7d8a68 begins all buckets at once, and so takes all its results' pages in the first step, which isn't counted. With slow start they come over the next ten or so. On the Xeon, at equal rates, steps
  1 to 4 cost 1.33 and 1.36 against 1.20 and 1.14, with about half of the difference in clearing pages. Steps 1 to 11 cost 1.25 against 1.26. We made no such long run on the Zen 3.
