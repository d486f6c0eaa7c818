# Should the agent write a result straight into the rank's array?

**Yes, for a sum of 1 MiB or more on a shared array.** That takes a fifth off one large call, and nearly a third off a sharded step. It costs a copy of the input,
and a result is no longer checked again once it is in the program's array. [The manual](../../docs/internals/agent.md#results-in-place) has the rules.

## The problem

The agent alone [was near bare TCP](../measurements/the-serial-limit.md). But the rank read its input for the CRCs, read the result to check it, and copied that after the commit, while the network idled.
[An earlier trial](../superseded/results-copied-by-the-rank.md) kept the check, and gained only 3 to 10%.

| passes over memory for each byte, on 2 hosts (counted, without sockets' buffers) | rank | agent | in all | after the commit |
|---|---|---|---|---|
| before | 4 | 2.5 | 6.5 | 2 |
| before, in an iteration | 3 | 2.5 | 5.5 | 2 |
| in place, and the agent saves what it overwrites | 1 | 4 | 5 | 0 |
| **in place, and the rank copies the input as it takes its CRCs** | 2 | 2.5 | 4.5 | 0 |
| in place with no copy (iterations; [withdrawn](#no-copy-in-iterations-was-a-mistake)) | 1 | 2.5 | 3.5 | 0 |
| swapping pages at the commit | 1 | 2.5 | 3.5 | 0 |

## The decisions

| question | chosen | not chosen, and why |
|---|---|---|
| Who keeps the undo copy? | The rank, and the agent reads that copy. So it belongs to the call, outlives the agent, and a step is done again as ever | The agent. That is no cheaper, and needs a table in shared memory that says, at any instruction where the agent may freeze, which bytes are where |
| Which window must a result's CRC cover? | Until the bytes are in the program's array, as for ordinary arrays already. A flip after that hits one rank, just like one a moment after the call | Until the call returns. That is the third row below |
| And an input's? | From the call on. A flip there gives *every* rank the same wrong sum, which nothing else can find | From the agent's first read. That would gain up to a fifth, but inputs wait longest for a late rank, and a write in flight would change the sum |
| A frozen agent wakes after a timeout | The rank maps the array privately, and writes to each page of the call | Only mapping it: a private page shows the file's later changes until it is written to |
| A leaf is read after its result has overwritten it | It goes with whatever bytes it has. A slice is completed once in a view, which the model of a slice checks, so nobody adds it | Taking it out of the queues: its frame may also carry news of an owner |
| Slices are checked by reading to the ends of their 4 KiB blocks, which a neighbour's result may have overwritten | Before a store, the CRC up to each end of the slice is noted | Slices of whole blocks, which would unbalance owners where frames are 25 kB |
| A replica is lost after an input has been overwritten | The attempt is aborted. It would be a moment later anyway, once that result is whole | A copy in iterations too: 4 ms of 45. Sums within a replica do keep one, or any loss during one would abort |
| Swapping pages, which needs no undo at all | | An array that is pinned for a GPU or a NIC would keep its old pages there, with no error |

## Each change by itself

All hosts share 18 cores of a virtual EPYC without AVX-512; `fast` has 32. Variants take turns within one job ([the patch](results-in-place.patch), for d6bfeff3, has them and their script).
A figure is the median of 5 to 7 steps in ms, with one host's processor time in brackets: its agent's, and its ranks'. The shards are `open-shards-2` with 30 buckets. Ignore gaps under 5%.

| | `open-2` | in an iteration | shards | in an iteration | `fast` |
|---|---|---|---|---|---|
| before | 56 (265, 156) | 50 (244, 116) | 210 (1,098, 461) | 212 (1,072, 414) | 201 |
| **in place** | **45** (287, 52) | **41** (275, 41) | **149** (867, 307) | **137** (863, 214) | **184** |
| and the rank checks the array at the end | 53 | 47 | | 155 | |
| or a call behind others is handed over whole (kept) | | | | 130 | |
| or unwanted notices of parts are dropped early (kept) | | | 147, with both | 130 | |
| or nobody takes the input's CRCs (a bound) | | 33 (225, 0) | | 113 (808, 59) | |
| or frames aren't checked on arrival (a bound) | | 40 | | 134 | |

A host keeps 7.7 to 7.9 of its 9 cores busy, and bare TCP 8.4. So **what is left is processor time, and the input's CRCs are the largest part that bare TCP doesn't have.**

A second sitting was a tenth slower, and noisier:

| in an iteration | `open-2` | shards, in two jobs |
|---|---|---|
| as above | 49 | 148, 155 |
| a CRC uses `crc32` beside the multiplier (kept) | 47 | 149, 147 |
| the rank prefetches past the L3 cache, 1 or 4 KiB ahead; the agent too | 45, 45; 44 | 158, 161; 158 |
| one thread takes the input's CRCs, and not four | 43 (in the first sitting 41, as with four) | |
| half the window; twice | 43; 44 | 156; 153 |
| frames of 256 KiB; of 900 | 52 | 174; 179 |
| buckets are rounded up to whole huge pages | | 157 |
| no busy polling; the rank's thread naps between answers | | 153; 155 |

Nothing there is sure but the frames' size. The shared CRC is kept for its own figures: 256 KiB in the cache of a Zen 5 take 6.3 µs in place of 11.0 with 256-bit vectors, 8.6 in place of 22.2 with 128, and 5.6 as before with 512.

## Against 2e0c33d

| three runs in turn, ms | 2e0c33d | 770b4c8b | bare TCP (six runs) | Open MPI |
|---|---|---|---|---|
| `open-2` | 85, 71, 80 | 65, 61, 60 | 34 to 40, median 39 | |
| in an iteration, with no copy (withdrawn) | 84, 73, 82 | 61, 58, 58 | | |
| `open-shards-2`, 30 buckets | 226, 225, 221 | 166, 131, 141 | 93 to 120, median 112 | 173, 160, 177 |
| in an iteration, with no copy (withdrawn) | 223, 210, 238 | 142, 129, 143 | | |
| `fast`, in floors | 1.45, 1.23, 1.26 | 1.14, 1.12, 1.14 | | |
| `fast-moving`, 15 steps, in floors | 1.52, 1.30, 1.31 | 1.18, 1.14, 1.12 | | |
| those shards on 8 NICs of 5 Gbit/s, one at a tenth, and a late rank, in floors | not run | 1.35, 1.40, 1.29 | | |

These are from `driftsum lab`, with 7 to 15 steps and shortened compute times, and leave out the first three steps. Times are medians on 18 cores, and floors are means on 32. Other tenants disturbed the first run.
Both builds gave the same bits. Gloo was not timed.

So one large call moves 0.64 of what bare TCP does, and the shards 0.80. Why `open-2` is slower in the lab than in the script above is not traced.

## No copy in iterations was a mistake

Every figure above that says "in an iteration" is without a copy. I had read that arrays need not survive an error there. But the manual excuses only an *abort*: a wait may time out, and the attempt still commit.
The independent check found arrays changed so, in its seeds 1000 and 1900. **The library now keeps the copy in iterations too,** so they should take as long as other calls, which is 0 to 10% longer than above.
A lost replica then costs only the sum again.

## Wrong guesses

- **That the rank's pass hurts by flushing the agent's frames from the cache.** Prefetching past it changed nothing.
- **That `crc32` could take one half of each 256 bytes, and the multiplier the other.** Sixteen dependent instructions were as slow as the multiplier alone. Four for each cache line overlap.
- **That a result in place needs no record of its CRCs.** A rank that has timed out copies it from the old pages, and found it "corrupt". The first test on real processes showed that.
- **That pausing a host halfway leaves a step unfinished.** Under load it had sometimes done its part already. The tests now make the end of an input unreadable.
- **That the simulator's new cases could have steps of a second.** Doing one again outlasts its limit for a standstill, with ordinary arrays too. They take 50 ms.

## What it costs

- A rank holds a copy of all that it has in flight, and its first call waits for those pages. If that is over a sixteenth of the free memory, the call goes the old way.
- A timeout copies the call's pages before it returns.
- The agent still gets pages ready for a result when a shared array is made, and they may now go unused.

## Not tried

- A blocking call could leave its CRCs to the agent's first read, and take the rest itself only if the step stalls. On 2 hosts that saves half of that pass.
- Results in place for `all_gather` and `reduce_scatter`. In iterations they need no undo.
- Reading a result from its socket straight into the array.

The client's mode without a copy has since been deleted, and the simulator lends as the library does. The agent and the protocol still handle an array that is its own input (`is_input`, `is_spent`).
No client sends one, so only the agent's unit tests reach that code, and it can go.
