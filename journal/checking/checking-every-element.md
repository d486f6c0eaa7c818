# Checking every element, at 1,000 ranks

The lab has to check every element of every rank's result on every step, with new data each step, and independently of
the library. At 1,000 ranks of 32 MiB that is 32 GB filled and 32 GB checked a step, on the same 32 cores that are being
timed.

| way to do it | for one 32 MiB buffer | |
|---|---|---|
| fresh normal values throughout | 81 ms to draw | 2.5 s a step on 32 cores, and the checker would have to draw them all again |
| a fresh block of 4,093 values, repeated | 0.05 ms to draw, 1.2 ms to fill, 1.7 ms to check | chosen |

(One process, medians of 9; with all ranks at it, memory bandwidth is the limit.) The sum of repeating buffers repeats,
so one `memcmp` of a result against itself, one period on, covers every element. Only the first period goes into the
record, and the checker adds 4,093 values a rank. The price is one blind spot: a slice moved by a multiple of exactly
4,093 elements. The period is prime so that no likely slice size is such a multiple.

The ranks draw their blocks in NumPy and the checker draws them again in Rust, which keeps the record of a long run
small. Two copies of a generator can drift apart, so each call records a checksum of what it really passed in.

**When to do the work.** A rank that returns early would check and fill while others are still in their call. Idle
priority was the first idea, and was not tried: an ordinary user can't take it back, and on a busy machine it would
delay the next call. So a rank waits until the lab says that everyone has returned, for at most half of its compute
time, and does the work in the rest.

**Other libraries** add in their own order. A tolerance would have needed a second, weaker checker. They get small
integers instead, whose sums are exact in any order.

**A wrong guess.** The first rank program took a group's report to name ranks of the job. A group numbers its own from
0, so `groups` failed with hundreds of violations that were the lab's. The rank program now translates them; the checks
are unchanged.

On 1,000 ranks with 4 MiB buffers, all 6,000 results of 6 steps were checked, and the latest of 30 faults took hold
1.6 ms after it was due.
