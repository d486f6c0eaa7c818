# Hosts that are killed before they say that they have finished stop the rest

Status: open

**How it showed.** In a test of membership alone, four agents of six die within a moment, and none has announced a departure. The other two stay wedged.

**Cause.** That is just what a crash of those hosts looks like. The first death begins a view change, and the later ones take its quorum. A wedge stops every
group, and can't be taken back.

**Fix.** None yet. `close()` returns before its agent has even read of it. In a trial it waited, for up to 2 s, until the agent had handed the news to its connections and hung up, which needs no
answer from the network. That worked, but has not been tested with the present way of closing, and so is not in. It would leave an agent that is frozen for longer, and news that the network loses
just then. No fix is possible for those, since the other hosts see exactly what a crash would show them.

**Test.** `still_open_hosts_that_are_killed_before_they_say_that_they_have_finished_stop_the_rest` in `crates/protocol/tests/membership/open.rs`.

**Cost.** Work in a group of the remaining hosts ends with an error. No sum is wrong.
