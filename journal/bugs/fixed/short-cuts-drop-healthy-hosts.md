# Under `max_slowdown`, cuts of 60 to 150 ms dropped healthy hosts

Status: fixed

**How it showed.** On real processes, in 5 of 17 runs.

**Cause.** One stall set the host's estimate of its own speed to 0.

**Fix.** A host steps out only for a NIC that has been named slow: see [silence in rounds](../../design/silence-in-rounds.md#stepping-out). The independent check's
case now dropped nobody in 10 runs.

**Test.** `a_host_that_was_cut_off_for_a_moment_is_not_slow` in the simulator's `regressions/slowness.rs`, the family `blips`, and the mutation
`step-out-without-a-warning`.

**Cost.** A host at a tenth of the speed is out after 0.6 to 1.1 s, and not 0.4 to 0.5 s.

**Attempts to break it.** An independent check ran 1,500 fresh seeds of `blips` and 900 of `slowdowns`, and none failed.
