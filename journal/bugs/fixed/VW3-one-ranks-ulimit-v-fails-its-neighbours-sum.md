# One rank's `ulimit -v` fails a sum of its neighbours

Status: fixed

**Found by** an independent check of the promises.

**How it showed.** One of a host's three ranks had 200 MiB of addresses to spare. The other two summed 256 MiB in a group of their own, and got `OutOfMemory`. It came with B8's fix.

**Cause.** The agent refused a segment that *some* local rank could not map. But a rank maps only the segments that its own results lie in.

**Fix.** Only the limits of the step's own ranks can refuse it. Any rank's limit still keeps the segments small. A result that some other rank has no room for [gets a segment of its own](RK2-a-small-sum-in-a-neighbours-large-segment.md).

**What lost.** To refuse only if *no* local rank had room needed no word from the protocol. But a `gather` whose other ranks had limits then gave them `AgentLost`, in place of `OutOfMemory` for all.

**Test.** `tests/reproducers/core/one_ranks_limit_refuses_its_neighbours_sum.py`.
