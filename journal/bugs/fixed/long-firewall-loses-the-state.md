# A firewall that resets a shard's last holder's connections for longer than `patience` loses the state

Status: fixed

**Fixed** by [formations](../../design/formations.md). Resets only evict, and `StateLost` comes only from a formation, which waits for the holder. The test is `test_resets_round_the_only_holder_of_a_shard_cost_only_time`.

**How it showed.** In the simulator, three hosts held one copy of the state, and one was rejected by the others for four times `patience`. The job ended
in `StateLost`, though no rank had died.

**Cause.** The others see broken connections, refusals and silence. They would see the same if the agent had died, and then `StateLost` is promised.

**Fix.** [Firewalls that reject by ICMP](icmp-rejection-is-taken-for-a-death.md), which is the default, are now told apart. For one that sends TCP resets, no fix is possible
that keeps both halves of the promise. A killed agent with unread bytes also resets its connections, and its machine answers each new one with a reset. So the other hosts get the same
packets in both cases for as long as the firewall lasts, and must raise `StateLost` in one and not in the other.

Only the length of the wait can be chosen, and `patience` sets it. Half of `timeout` would outlast more firewalls. But a true loss would then take five minutes to be reported, and
`tests/test_rejoin_groups.py` requires that report with a `timeout` of an hour. So that was not written.

**Test.** `still_open_a_firewall_that_outlasts_patience_loses_the_last_copy_of_a_shard` in the simulator's `regressions/open.rs`.

**Cost.** The job must resume from a checkpoint. No sum is wrong.

**Attempts to break it.** An independent check read the argument that no fix is possible for lasting resets, and agreed. It ran nothing.
