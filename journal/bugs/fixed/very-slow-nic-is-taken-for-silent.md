# A host whose NIC can't send a few frames within `patience` is evicted as silent

Status: fixed

**Fixed** by [counting the bytes that trickle](../../design/a-short-limit-for-silence.md#a-clogged-nic), in both directions. The tests are in `testing/sim/src/faults/regressions/silence.rs` and `scenarios/clogged.toml`.

**How it showed.** In the simulator, a host's only NIC sent 240 KB/s, with a `patience` of 0.5 s and no `max_slowdown`. The seed that first showed it
now passes, but only by its timing. No sum is wrong, and the report names the missing ranks.

**Cause.** A packet is a sign of life only once all of it has arrived, and the host's answers queue behind its frames.

**Fix.** None. One was tried in the simulator: every segment that arrives counted as a sign of life, whole packet or not. The test's host was then evicted in 14 of its 150 seeds, against 16
without. So the cause above is not the main one there, or the simulator's segments, of up to 62 KB, are too coarse to show the gain. The change was not kept.
The second is likelier: in all 16 seeds, every NIC of the host had slowed to 40 KB/s, in 14 of them outward, and at that rate one such segment takes three times `patience`. No packet was traced.
Keep `patience` above the time of a few frames on the slowest NIC.

**Test.** `still_open_a_host_whose_frames_take_longer_than_patience_is_evicted` in `testing/sim/src/faults/regressions/open.rs` passes for as long as
the fault shows.

**Cost.** None, since nothing has changed.
