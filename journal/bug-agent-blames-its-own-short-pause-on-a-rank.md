# After a pause of its host of under a second, an agent drops a rank that had called in time

Status: open

**How it showed.** `driftsum sim --seed 27752016416`, with a `patience` of 0.52 s, dropped a rank without cause. The rank had voted, and 0.3 ms later its whole host was paused for 0.997 s.
No sum was wrong.

**Cause.** The agent woke, and looked at its clocks before it had read the vote. It discounts a pause of its own only if a scan comes a second late (`OVERSLEPT` in `stragglers/mod.rs`).
So up to a second of such a pause counts against a rank that a step was already waiting for, which matters if `patience` is short.

**Fix.** None yet, but one was tried: `OVERSLEPT` became at most a quarter of `patience`. The test's needless drops fell from 21 of 150 to none, and that seed passed, as did 3,000 of `cuts` and 600 of `plain`.
It is not in, since it was not tried on real processes. There, a busy agent whose scans are often that late would restart its clocks every time, and never drop a rank that hangs.
It may be better to accuse nobody in a scan that comes late, and to keep the clocks.

**Test.** `still_open_an_agent_blames_its_own_short_pause_on_a_rank` in `testing/sim/src/faults/regressions/open.rs` passes for as long as the fault shows.

**Cost.** None, since nothing has changed. A sweep of fresh seeds can fail through it: one of 626,370 did.
