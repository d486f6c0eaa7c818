# The caller's buffer, and who reads the socket

**The problem.** A call must leave the caller's buffer unchanged on any error, and must never return while the agent could
still add in bytes from it. The plain way is to copy the input, wait, and copy the result. But those copies then come before
and after the network's time, not during it, and a frozen agent can't be asked to let go of anything.

**Ordinary arrays** are copied in chunks that double from 256 KiB to 4 MiB, and the agent hears of each. Parts of the result
are copied back as they come, before the step commits. That is safe because the staged input is a backup: an error copies it
back. It works only in place, so a separate output is written after the commit.

**Shared arrays** skip the first copy, so there is no backup, and the agent reads the caller's own pages. When a wait fails,
the caller must get them back with no help from the agent.

- The first plan was to copy the array to fresh memory, and map that over its address. It takes a copy's time, and loses any
  write that another thread makes to another part of the array meanwhile, as backward does to the next bucket. It was never built.
- We map the same file over the same address with `MAP_PRIVATE`. That is one system call, no write is lost, and pages are
  copied only when written. The array is an ordinary one from then on.

The same call covers a case that the plan had missed: one shared array in two calls at once, where the first result would
change the bytes bound to the second.

**After a failed wait** the result is held back until the caller waits again. Otherwise it could land in an array that
already holds the next gradient.

**No reader thread.** Whichever thread waits reads the socket for all. A blocking call makes three system calls: send, poll
and receive (`strace -c` over 10,000 calls). Asynchronous calls need a background thread, which shows what a thread would cost
every call.

Two hosts on loopback, from Python, on a machine that was overloaded by other work, so only the differences mean much:

| call | median time | the rank's CPU time |
|---|---|---|
| 4 KiB, blocking | 160 µs | 34 µs |
| 4 KiB, asynchronous and waited for at once | 243 µs | 76 µs |
| 280 MB, ordinary array | 343 ms | 75 ms |
| 280 MB, shared array | 289 ms | 32 ms |

We did not measure the early copies against a version without them.

## The agent's memory in full

[A budget with back-pressure](memory-is-a-budget.md) has since replaced the reservations for partial sums that this section describes.

**Inputs** are read in place, from the ranks' shared memory, in huge pages on Linux 6.1 or later if they are large.

**Results** are allocated from a few large shared segments, which ranks map read-only. A result under 32 MiB is allocated only when its first
bytes arrive, and its space is reused once the ranks have read it. So a job needs no fresh pages, even if its sizes never repeat, and many buckets
take turns in the same space. Workers ask for huge pages, on Linux 6.1 or later. A segment is freed after a minute or two without use, or
replaced by a smaller one if less than half of it is needed. A borrowed result that a rank keeps holds its whole segment, since sealed memory
can't be freed page by page. Later results use that segment's other pages, so memory stays near the job's peak and doesn't grow.
Each rank has a thread that unmaps freed segments, and frees old copies of inputs, also while the program makes no calls. That takes a mounted `/proc`.
So what needs a process with a single thread, such as `unshare(CLONE_NEWUSER)`, must come before `init`.

When a rank makes a shared array, the agent gets the pages for a result of that size ready on another thread, so that the first call needn't wait for them. It does so
only for the largest such array, and only if that is at most a 64th of the memory that is left. If no call comes, they are freed like any others.

**Steps that no local rank has called yet.** A host starts on a step when a peer's first frame arrives, so that a late rank doesn't hold up its
host's share of the adding. The step's size is then only the peer's claim, so the memory that it can commit is bounded:

- Such a step's result gets its memory only when a local rank makes the call, or when a 64th of the size claimed has arrived. Its slices are queued until then.
- Queued frames, and messages for a view that has yet to arrive, take at most 4 GiB.

**Running out.** A call that cannot fit fails with `OutOfMemory` before it takes any memory, so that the kernel doesn't kill a process instead.

- Each call reserves its result's size. The agent compares the total, plus as much again for frames up to 128 MiB, with what the machine and its
  control groups have left.
- The call also makes sure that some segment has addresses for its result. Under `ulimit -v` that leaves the same margin, and so do new workers.
- The agent maps its ranks' inputs too. If it can't map one, that step fails, and the next call with the same array tries again.
- A sum also reserves what its host would keep of the others' partial sums if one of them were late, with as much again to spare. On three hosts or more, that is
  two thirds to twice the call's size, and twice as much for 16-bit floats. Later calls of any kind must leave that free. Slices that move to a host [are reserved one by one](../bugs/fixed/moved-slices-overrun-the-reservation.md).
- Frames that wait for a late rank of this host must leave as much again, up to 128 MiB. A step whose frame would not is failed, which frees its other frames. Frames of a view that has yet to
  arrive are not checked.
- A rank makes the same check before it allocates a shared array or a copy of an input. The kernel counts reserved pages as free until they are written,
  so the agent publishes their total in shared memory, and ranks subtract it.
- A rank allocates at most a 64th of what is left before it checks again, since the host's other ranks may be allocating too. A copy that is smaller than that
  gets its pages chunk by chunk, while the network carries the first bytes.

`./x memory` checks this under a real limit. The program's other allocations, and other processes, can still take the pages first.
