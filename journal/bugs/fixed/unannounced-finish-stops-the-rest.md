# Hosts that are killed before they say that they have finished stop the rest

Status: fixed

**Fixed**, as far as it can be decided, by [formations](../../design/formations.md). It is a crash of most hosts, and a stated limit: the run stalls, and says which hosts it waits for.

**How it showed.** In a test of membership alone, four agents of six die within a moment, and none has announced a departure. The other two stay wedged.

**Cause.** That is just what a crash of those hosts looks like. The first death begins a view change, and the later ones take its quorum. A wedge stops every
group, and can't be taken back.

**Fix.** In part. `close()` used to return before its agent had even read of it, so a launcher could kill a busy agent first. Now it waits, for up to 2 s, until the agent has handed
the news to its connections and hung up. That needs no answer from the network.

What remains is an agent that is frozen for longer, news that the network loses just then, and an agent that is killed along with its rank, or during [a goodbye that is put off](closing-after-an-error-ends-the-job.md).
No fix is possible for those, since the other hosts see exactly what a crash would show them.

**Test.** `still_open_hosts_that_are_killed_before_they_say_that_they_have_finished_stop_the_rest` in `crates/protocol/tests/membership/open.rs`.
For the part that is fixed, `test_close_waits_for_a_slow_agent_which_a_launcher_might_kill_next` in `tests/test_departures.py`.

**Cost.** Work in a group of the remaining hosts ends with an error. No sum is wrong. `close()` takes one turn of the agent longer, and 2 s if that is frozen.

**Attempts to break it.** An independent check closed with a frozen agent, which took 2.0 s while other threads ran on, and with a dead one, which took no time. Ctrl-C ended the wait.
