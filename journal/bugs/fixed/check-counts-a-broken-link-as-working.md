# The simulator's check took a link to work once one end had given its connection up

Status: fixed

**How it showed.** Seed 20601053513 fails with `Cause: view 4 evicts host 0`. It was one of 4.4 million.

**Cause.** The fault is the check's. Host 0 is cut off twice, 0.33 s apart. Its only way out in between is host 4, to which it has two lanes. One times out at
host 0 at 8.634 s, and `Network::close` ends that connection's stalls in both directions. The other lane delivers nothing either, but has no stall on record.
Host 0 still holds it, and so doesn't dial. Host 4 times out and dials at 8.834 s, and the next cut begins at 8.860 s. So the check counts 0.23 s of contact
where there were 0.03, and that is more than the eighth of `patience` which ends a silence.

**Fix.** Closing one end no longer ends the stall of what the other end is sending. That lasts until the sender closes too, its segment arrives, or another connection of the link delivers,
and at most 2 s more. Those 2 s count from the close, and so are longer than TCP's own timeout, but the sender's close comes first unless its host is paused or off.

**Test.** `a_link_does_not_work_just_because_one_end_has_given_its_connection_up` in the simulator's `regressions/evictions.rs` runs 40 timings of that seed, of which 14 failed.
`testing/net/src/tcp.rs` tests the ways in which such a stall ends.

**Cost.** The check excuses a little more.

**Attempts to break it.** An independent check ran all 62 mutations of the simulator. Each was still caught by the seed or test that its patch names.
