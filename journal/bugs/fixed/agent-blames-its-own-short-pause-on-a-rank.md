# After a pause of its host of under a second, an agent dropped a rank that had called in time

Status: fixed

**How it showed.** `driftsum sim --seed 27752016416`, with a `patience` of 0.52 s, dropped a rank without cause. The rank had voted, and 0.3 ms later its whole host was paused for 0.997 s.
No sum was wrong.

**Cause.** The agent woke, and looked at its clocks before it had read the vote. It discounts a pause of its own only if a scan comes a second late (`OVERSLEPT` in `stragglers/mod.rs`).
So up to a second of such a pause counted against a rank that a step was already waiting for, which matters if `patience` is short.

**Fix.** In a scan that comes more than 50 ms late, an agent accuses only ranks whose time was up in the scan before, too. By then it has read what lay waiting.
The clocks run on, so an agent that is late in every scan drops a hung rank one scan later. A rank that was paused with its host, and has still not called by then, has held the step up
for `patience`, and is dropped as before.

Another fix was tried first: `OVERSLEPT` became at most a quarter of `patience`. But a busy agent would then have restarted its clocks in every scan, and never have dropped a rank that hangs.

**Test.** `an_agent_does_not_blame_its_own_short_pause_on_a_rank` in `testing/sim/src/faults/regressions/evictions.rs`. Without the fix, 21 of its 150 runs drop a rank. The mutation
`accuse-before-reading` undoes the fix, and the seed above passes. On real processes, `test_an_agent_that_is_behind_in_every_scan_still_drops_a_hung_rank` shows the bound. The bug itself was
seen only in the simulator: eight tries with SIGSTOP dropped nobody, with or without the fix.

**Cost.** An agent that is behind drops a late rank one scan later: 0.1 s, and however late that scan is.

**Attempts to break it.** A second reader ran the test on real processes 12 times under load, read the rest, and did not break it. A pause still counts against a rank if it makes the scan
less than 50 ms late, or if a second one follows before the agent has read the call.
