# With `replacements` off, a firewall that resets connections for half a second makes a live rank count as gone

Status: fixed

**Fixed**, as far as it can be decided, by [formations](../../design/formations.md). Resets must now last for `patience` before a job without replacements loses a rank that it needs. That is a stated limit: longer ones look like a death.

**How it showed.** An independent check turned `replacements` off in the simulator, which never does so by itself. In one seed that was traced, a
transactional job ended 0.2 s after a firewall began to reject a host that it needed. The simulated program closes when it gets `TooManyMissing`.

**Cause.** A step that needs a dead agent's rank must raise `TooManyMissing` within a second, and a refusal is the only sign of that death.

**Fix.** Two parts are fixed. [A firewall that rejects by ICMP](icmp-rejection-is-taken-for-a-death.md) is waited for, however long it lasts. And with `replacements` off
a refusal now counts only once the next dial, half a second later, is refused too, or a view has left that host out.

For resets that last longer, no fix is possible while that promise stands. The packets are those of a dead agent's machine, and the rest of the second is needed for the view change and
for telling the ranks. The departure is taken back once the host is heard again.

**Test.** In `crates/protocol/tests/membership`: `without_replacements_a_rejection_that_is_over_by_the_next_dial_costs_nothing`, and for what remains,
`still_open_without_replacements_resets_for_half_a_second_make_a_live_rank_count_as_departed`.

**Cost.** With `replacements` off, an agent's death is noticed half a second later: the error came after 0.6 to 0.7 s on 2, 3 and 9 hosts. A rank's death is noticed as before. So there the "at once" of [P31](../../../docs/reference/promises.md) is about 0.6 s for an agent or a host. That is well within the default `patience` of 10 s,
but not within one of a second or less. After longer resets, a script that doesn't catch the error ends. No sum is wrong.

**Attempts to break it.** An independent check killed agents of 2, 3 and 9 hosts, with a `patience` of 50 ms, 200 ms, 450 ms and an hour, and `max_missing` of 0 and 1. In all 20 runs each rank got
the right error or sum within 0.72 s, and the agents ended within 1.6 s of the last rank. By reading, no test times that second, and the check `partings` allows 3 s more. It also read the argument about lasting resets, and agreed.
