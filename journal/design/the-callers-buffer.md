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
