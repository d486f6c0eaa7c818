# A rank that waits to come back aborts an attempt if a host without members is silent

Status: open

**How it showed.** `python -m testing.checks run FOLDER 1341 --seconds 15 --max-ranks 16` failed on eed07b2: "an attempt at iteration 25 was aborted without cause". Its nine ranks were all well, and their next attempt committed. All sums and states were right.
Ranks 0 and 1 had stepped out under `max_slowdown`, and had waited to enter for 2.0 s, which is `patience`. Rank 8 was out too, and its host had lost power 2.5 s before.
[safety.md](../../../docs/internals/safety.md) says that a change which removes no present rank waits for a commit. This breaks P57.

**Cause.** A rank that waits for a view makes its host count as held up, though the job commits without it. After `patience`, that host gives up on any silent one, and begins a view change at once (`Voter::gives_up_on_silent`).
It doesn't ask whether the silent host takes part in commits. The record has no debug log, so this is inferred from those times and the code, and the test shows that it can happen. That code is the same as in 64d2354.

**Fix.** None was tried, since it was found in the last check. The change could wait for a commit if no silent host takes part in commits. But a silent host may be what relays for those that do, and then that commit may never come.

**Test.** `still_open_a_rank_that_waits_outside_aborts_an_attempt_for_a_silent_host_without_members` in `crates/protocol/tests/membership/open.rs`. Neither the wait nor the silence alone begins a change there.

**Cost.** The others do one iteration again. Nobody is dropped. The independent check can fail by it.
