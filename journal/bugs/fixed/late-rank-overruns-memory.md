# With a rank late on another host, an agent took far more memory than it had checked for

Status: fixed

[A budget with back-pressure](../../design/memory-is-a-budget.md) has since replaced this fix and its tests.

**How it showed.** Four hosts summed 256 MiB of float16, and one had 448 MiB left. Its agent took 320 MiB with all on time, and 590 with one rank 4 s
late, with no `OutOfMemory`. The limit was pretended; under a real one the kernel would kill a process. It shows only once a group has made enough
steps for all the calls to be under way at once.

**Cause.** Partial sums wait at their slice's owner for the late one, in blocks that nothing counted. [An earlier
fix](../../design/idle-spells.md#frames-for-a-late-rank-and-inputs) covered only the late rank's own host, which can still fail the step.

**Fix.** Before a host sends its part, it reserves twice the worst case for its share of the slices, or else fails the step with `OutOfMemory`. The
reservation is only a count, which ranks see too, and takes no pages.

**Test.** `test_frames_that_wait_for_another_hosts_late_rank_are_counted_in_advance` in `tests/test_shared_memory.py`, under a limit on addresses.

**Cost.** Where memory is tight, a sum on three hosts or more may get `OutOfMemory` although it would have fitted with all on time. The reservation
was no bound: a host to which very many slices move could exceed it and the margin too, and [one did](moved-slices-overrun-the-reservation.md).

**Attempts to break it.** An independent check killed the agent with all-gathers that took the reserved room. [That is fixed](gather-takes-the-room-of-waiting-sums.md).
It also found the first reservation too small. Where 256 MiB were reserved, 12 runs on a busy machine took 328 to 424, and the test above failed in 9 of 32 runs,
four times by the agent's death. Blocks are rounded up, and slices move; which of these it was has not been traced. The reservation is now twice as large. Nobody has looked for jobs that no longer fit.
