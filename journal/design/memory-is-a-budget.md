# Memory is a budget with back-pressure

## The problem

A sum's owner keeps its peers' leaves until the last one has come. Nothing held the prompt hosts back, so each call reserved for the worst case: every leaf of every slice
that its host owned, doubled for the rounding of blocks. On 496 machines that refused jobs which would have fitted:

- **One group:** a host that was alone in its row owned every slice, and reserved a sum from each other row for each. It asked for 13 to 44 GB to sum 280 MB.
- **Sharded, 2.24 GB of gradients a host:** it was refused on hosts of 8 GB. All 640 calls are open at once. In a group of 8 hosts, each owns an eighth of the slices and reserved 6 leaves for each, twice over.
  That is 1.5 times the gradients. Each result reserves its size too, unless it goes straight into the ranks' arrays, and slices that moved were reserved for at both ends. Together that makes 2.5 to 3 times.
  This is counted from the code, and was not traced on those machines.

Results that no rank had called had [no bound at all](../bugs/fixed/D9-only-the-hosts-memory-bounds-results-that.md).

## The options

| option | verdict |
|---|---|
| Each sender stays a fixed window ahead of its results | Not built. It needs no message, but a reduce-scatter and a copy bring no result back, a tight host can't ask for less, and each of thousands of groups would get a window. |
| Credits from the receiver | Not built. A grant must cover the worst case, or it is no bound. It costs a message to each neighbour for each step of a healthy job, and a paused host would stop the head start of all. |
| Stop reading from the sockets | No. The late host's leaves, which free the memory, would wait too. |
| Tell peers to stop, and keep what still comes | Half of the design. By itself it is no bound: the news may take seconds over a dead path. |
| **Tell peers to stop, and drop what still comes** | Chosen. An input can be read until the commit, so a leaf or a copy can always be made again. With ample memory no message is added, and the simulator gives the same figures as before. |

[SAFETY.md](../../crates/protocol/SAFETY.md#a-full-budget) has the rules. Handing a slice back to its first owner is gone, since any host now has room for any slice. Blocks come in four sizes for each power of two, so that rounding wastes at most a fifth of the budget and not half.

A row's sum can't be made again without asking a whole row for its leaves, which would break the rule that it is computed once. So those that are already on their way are kept beyond the budget.
Frames that come before their view can't be held back, since the host has yet to learn of their step. Beyond an eighth of the spare memory it keeps only their names, and asks for them once it has the view.
Results that a host passes on, and frames that it relays, are not counted either.

## What a small budget costs

`driftsum sim scenarios/simulated/shards-128.toml --seed 1`, with the simulator's spare memory changed. Each host has 8 groups of 280 MB, and 6 of 128 ranks are late by about 100 ms.

| spare memory | step 1, in floors | step 2 |
|---|---|---|
| 64 GiB | 1.088 | 1.115 |
| 1 GiB | 1.088 | 1.115 |
| 384 MiB | 1.118 | 1.151 |

So the spare memory is 384 MiB only on hosts with up to 12 GiB free, and a 32nd of what is free on larger ones. Timed simulations assume 2 GiB.

## What failed

The first build ran with tiny budgets in every seed, and 43 of about 5,000 failed, for two reasons:

- A window began at the first frame of any kind that its host held back. When that was a leaf, nothing moved the limit after the leaf had left, and reduce-scatters in several rows stood still. Only rows' sums count now.
- A broadcast's source sent a dropped slice to a host that was not its neighbour, and the step's end did not withdraw that frame.

Later, 1 of 2,200 seeds with sites broke the rule of progress, though its trace showed frames and limits moving to the end. Its windows held one slice, and a round trip took 40 ms, so a call of 640 KB outlasted the checker's wait.
Seeds with far sites now have windows of at least 256 KiB. The same holds at full size: while its spare memory is full, a group moves at most about 16 MiB a host in each round trip.

## Large calls on ordinary arrays

Three hosts in the lab, at 4 Gbit/s, sum 1.6 GB a rank in 10 asynchronous buckets of ordinary arrays. In the late steps one rank calls 3 s after the others.
The machine was overloaded, so the times differ by a third from run to run.

| | prompt steps, in floors | the first late step | later ones | the agent's peak, prompt; late |
|---|---|---|---|---|
| reservations, 3 runs | 1.3 to 2.6 | 1.27 to 1.45 | 1.33 to 1.60 | 3.3 to 3.4 GB; 4.2 to 4.4 |
| a budget of 384 MiB, by a limit on addresses, 2 runs | 1.3 to 2.4 | 1.39, 1.57 | 1.24, 1.26 | private pages only: 0.1 to 0.3 GB; 0.4 to 0.5 |
| an ample budget, and results placed at their first byte, 3 runs | 1.04 to 1.7 | **2.5 to 2.9** | 1.30 to 1.68 | 2.0 to 2.4 GB; 4.2 to 4.4 |

The budget bounds the agent's own memory. The other 3.2 GB are shared pages: the rank's copy of its input, and the results.

**Placing large results late** ([the patch](memory-is-a-budget-late-places.patch)) lets buckets take turns in the same pages, and saves 1.3 GB while all are prompt. It lost, since the first late step then pays for fresh pages, and reaches the same peak.
We infer that a late host finishes its own slices of every bucket at once, so that all results are begun together.

**The least that the rules allow.** An input must be readable until its commit, and its result needs room before the input is sent. So each bucket under way costs twice its size, and three of 160 MB would fit in 1 GB.
But an asynchronous call copies its whole input before it returns, and a bucket that isn't under way gives no head start: a late step would then take the prompt step's floor, which is a third longer here.
With every bucket under way the least is 3.2 GB, or 1.6 if the agent could ask the rank to copy an input again and so store the result over it. Neither was built. Both change the client, and what a failed wait must do.
Shared arrays need only their undo copies.
