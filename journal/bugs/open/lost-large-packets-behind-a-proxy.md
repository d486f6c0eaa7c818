# Behind a TCP proxy, a host that loses large packets is dropped many seconds late

Status: open

**How it showed.** `python -m testing.checks.firewalls FOLDER 104 --seconds 270` stopped all steps for 12 s, with a `patience` of 2 s and a bound of 8.5 s. With
[the doubled timeout](../fixed/stall-timeout-stays-doubled.md) fixed, its one run stopped them for 10.4 s. In 26 other such faults since that fix, steps went on within 6.4 s. No sum was wrong.

**Cause.** The proxy hides the loss from TCP, so only the [stall timeout](../../design/stalled-lanes.md) of 5 s ends a lane. Until then the messages of the host's steps count as signs of life, although it
gets no frame. That explains up to about 7.5 s. The rest has not been traced: two lanes may stall one after the other.

**Fix.** None yet, beyond the doubled timeout. One was tried in the simulator: a peer's acks and steps' messages were no sign of life while a frame to it had waited a second for its ack.
1,000 seeds of `slowdowns` passed, and [a very slow NIC](../fixed/very-slow-nic-is-taken-for-silent.md) was evicted in 17 seeds of 150, against 16. But it was not measured behind a proxy, and it
makes a live, slow host look silent, which is worse than a late drop. So it was not kept.

**Test.** `still_open_a_host_that_takes_no_frames_is_heard_until_its_lane_stalls` in `crates/protocol/src/transport/tests.rs` passes for as long as that cause is there. It doesn't show the whole delay.
CI runs `firewalls` without faults, so this can't fail it.

**Cost.** None, since nothing has changed.
