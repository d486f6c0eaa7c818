# A firewall that rejects a shard's last holder for longer than `patience` loses the state

Status: open

**How it showed.** In the simulator, three hosts held one copy of the state, and one was rejected by the others for four times `patience`. The job ended
in `StateLost`, though no rank had died.

**Cause.** The others see broken connections, refusals and silence. They would see the same if the agent had died, and then `StateLost` is promised.

**Fix.** None is possible that keeps both halves of the promise, since a firewall can send the very packets that a dead agent's machine sends. Waiting
for ever would turn every true loss into a hang. `patience` sets how long a firewall may last.

**Test.** `still_open_a_firewall_that_outlasts_patience_loses_the_last_copy_of_a_shard` in the simulator's `regressions/open.rs`.

**Cost.** The job must resume from a checkpoint. No sum is wrong.
