# The simulator's check takes a link to work once one end has given its connection up

Status: open

**How it showed.** Seed 20601053513 fails with `Cause: view 4 evicts host 0`. It was one of 4.4 million.

**Cause.** The fault is the check's. Host 0 is cut off twice, 0.33 s apart. Its only way out in between is host 4, to which it has two lanes. One times out at
host 0 at 8.634 s, and `Network::close` ends that connection's stalls in both directions. The other lane delivers nothing either, but has no stall on record.
Host 0 still holds it, and so doesn't dial. Host 4 times out and dials at 8.834 s, and the next cut begins at 8.860 s. So the check counts 0.23 s of contact
where there were 0.03, and that is more than the eighth of `patience` which ends a silence.

**Fix.** None yet. A stall should last until both ends have closed, or a newer connection of that link has delivered. That excuses more, so it needs a second
reader and a run of the mutations.

**Test.** `still_open_the_check_takes_a_link_to_work_once_one_end_has_given_its_connection_up` in the simulator's `regressions/open.rs`. It runs 40 timings of
that seed, of which 14 fail.

**Cost.** A rare false alarm.
