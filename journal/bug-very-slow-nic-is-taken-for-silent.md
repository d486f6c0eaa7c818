# A host whose NIC can't send a few frames within `patience` is evicted as silent

Status: open

**How it showed.** In the simulator, a host's only NIC sent 240 KB/s, with a `patience` of 0.5 s and no `max_slowdown`. The seed that first showed it
now passes, but only by its timing. No sum is wrong, and the report names the missing ranks.

**Cause.** A packet is a sign of life only once all of it has arrived, and the host's answers queue behind its frames.

**Fix.** None, and none has been tried. Part of a packet could count as a sign of life, but the simulator delivers only whole ones, and a host that
can send but not receive must still be evicted. Keep `patience` above the time of a few frames on the slowest NIC.

**Test.** `still_open_a_host_whose_frames_take_longer_than_patience_is_evicted` in `testing/sim/src/faults/regressions/open.rs` passes for as long as
the fault shows.

**Cost.** None, since nothing has changed.
