# With a rank late on another host, an agent took far more memory than it had checked for

Status: fixed

**How it showed.** Four hosts summed 256 MiB of float16, and one had 448 MiB left. Its agent took 320 MiB with all on time, and 590 with one rank 4 s
late, with no `OutOfMemory`. The limit was pretended; under a real one the kernel would kill a process. It shows only once a group has made enough
steps for all the calls to be under way at once.

**Cause.** Partial sums wait at their slice's owner for the late one, in blocks that nothing counted. [An earlier
fix](idle-spells.md#frames-for-a-late-rank-and-inputs) covered only the late rank's own host, which can still fail the step.

**Fix.** Before a host sends its part, it reserves the worst case for its share of the slices, or else fails the step with `OutOfMemory`. The
reservation is only a count, which ranks see too, and takes no pages.

**Test.** `test_frames_that_wait_for_another_hosts_late_rank_are_counted_in_advance` in `tests/test_shared_memory.py`, under a limit on addresses.

**Cost.** Where memory is tight, a sum on three hosts or more may get `OutOfMemory` although it would have fitted with all on time. Not counted:
slices that move to a host, the rounding of blocks to a power of two, and a later call of another kind, such as an all-gather, may still take the
reserved room.
