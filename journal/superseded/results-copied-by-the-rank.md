# Should the agent write a result straight into the rank's array?

**Superseded** by [results in place](../design/results-in-place.md).

Not yet. With the checks for corruption kept, that gains 3 to 10% in a plain job, and nothing sure in an iteration. **The rank still copies a result, but reads it less often, and on more threads.**
[The trial](results-copied-by-the-rank.patch) applies to 14cbaa5. It restores nothing, so it gives wrong bytes after a redo or a timeout.

## The problem

A shared array's result was copied after the commit, while the network idled. A prototype let the agent overwrite the array and keep an undo copy, and took `open-2` from 45 ms to 34.
But it was older than [the CRCs](../design/corruption.md). Since then a rank reads its whole input at the call, and its whole result before it returns it. And a pass that reads from memory can
store what it reads for little more.

| for each byte, on 2 hosts (counted, without sockets) | the rank's passes over memory | the agent's | in all |
|---|---|---|---|
| check the result, then copy it | 4; 3 if it fits the cache | 2.5 | 6.5; 5.5 |
| check it as it is copied | 3 | 2.5 | 5.5 |
| in place, and the agent keeps the undo copy | 2 | 4 | 6 |
| in place, and the rank makes that copy as it takes the input's CRC | 3 | 2.5 | 5.5 |
| in place with no undo, or borrowed | 2 | 2.5 | 4.5 |

So the undo copy costs about what it saves.

## The options

Release builds on 18 cores of an otherwise idle virtual AMD EPYC (Zen 3). A figure is one run's median step, in ms, and the variants took turns. `open-shards-2` was cut to 20 buckets, and `fast` ran once, with only 40 ms between steps.
The letters are the trial's switches.

| | `open-2` | `open-shards-2` | `fast` |
|---|---|---|---|
| bare TCP | 37, 40 | 71, 68, 72 | |
| check after the commit, then copy (`EARLY=0`, as before) | 60, 62 | as the next row | 221 |
| **check parts as they come, copy after the commit** (plain jobs) | 65, 61 | 128, 119, 126 | 205 |
| the same, with arrays rounded up to whole huge pages (`ROUND=1`, as in all rows below for `open-shards-2`) | | 115, 141, 149 | |
| **check as it is copied** (in iterations; `ONEPASS=1`) | 54, 57 | 104, 116, 115 | |
| copy the input and then the parts, as for an ordinary array (`MODE=1`) | 58, 67 | | 215 |
| in place, with the rank's undo copy (`MODE=2`) | 59, 61 | | |
| in place, with the agent's (`MODE=3`) | 58, 61 | 113, 129, 112 | 215 |
| the same, and the rank doesn't check the result (`CHECK=0`) | 51, 50 | | |
| in place with no undo (`MODE=4`) | 53, 53 | 119, 106, 106 | |
| borrowed | 49, 54 | 114, 103, 113 | |

- **Without the rank's check, in place does win, by a fifth.** But a bit that flips in the array while the step waits for its commit would then be returned, and the manual promises otherwise.
- **With no undo,** a step couldn't be done again from its inputs, which an attempt that goes on without a lost replica needs.
- **Swapping pages** at the commit would be as fast as borrowing, with no undo. We didn't build it. An array that is pinned for a GPU or a NIC would keep its old pages there, with no error.

## What else changed

| change | gain by itself |
|---|---|
| Parts that have piled up are read together, on several threads. If the answer has come too, they are read with the rest | Without it, checking early *lost*: 132 ms against 112 on `open-2`. With it, 85 against 101 (two sittings on a busy machine) |
| An input is taken in on several threads (`CHUNK=4` turns that off) | Nothing sure for a shared array: 65, 61 against 56, 66. For a copied one 58, 67 against 60, 68 |
| An ordinary array's result is read once, since the input's copy can restore it | Not timed alone. With the two above and the agent's changes, 280 MB on 2 hosts takes 52 to 59 ms, and took 85 to 97 at 2e0c33d |
| The background thread naps while small calls keep coming, so the thread that waits reads its own answer | An asynchronous call of 4 KiB and its wait cost what a blocking call does. At 2e0c33d they cost 23 to 43 µs more |
| An array's address comes from `__array_struct__`, not from `ctypes` | Not timed alone. All of Python's checks took 1.6 µs |

`benchmarks/arrays.py --hosts 1 --sizes 4096` times the way to the agent and back, with the agent's whole step. In three alternating runs, of which the first was disturbed, in µs:

| | 2e0c33d | now |
|---|---|---|
| blocking | 54, 43, 39 | 83, 43, 30 |
| asynchronous, and a wait | 79, 86, 62 | 81, 40, 30 |

A quiet sitting gave 30 for both. The profile is flat: half of it is the kernel's polling and yielding.

On 4 hosts the same script finds no call that is much slower than its bytes explain, except in the middle: a sum of 1.3 MB takes 2.2 to 2.7 ms, which is 7 Gbit/s a host, where 280 MB get 25.
2e0c33d was as slow there, and so is a borrowed result, so it is not the rank's copy. The cause is not traced.

## Wrong guesses

- **That borrowed buckets were a quarter faster than any others** (92 to 101 ms against 116 to 142), because an array of 3.5 MB ends in small pages. That sitting had only 60 ms between steps, so ranks that had finished began
  to check and refill their arrays while the others were still summing. With 300 ms most of the gap went, and rounding up gained nothing.
- **That early checks can only help.** One thread was slower at them than eight were after the commit.

## What a safe version would need

It may pay where memory is slower than the processors. The trial lacks all of this:

- The agent must finish a slice's undo copy, and record that in shared memory, *before* it overwrites the slice. The fused kernel does both in one loop, so a frozen agent would leave a slice that nobody can restore.
- After a timeout the rank must map the array privately, touch every page of the call, and only then read that record.
- A redo must wait for the old attempt's stores, put the input back, and not be in place itself.
- A leaf that is sent again must come from the undo copy. It must never get a new CRC, since a new owner of its slice would add it.
- A result's frame may be sent again after the program has its array back. It must neither end the agent as corrupt, nor be refused for ever, nor be accepted.
