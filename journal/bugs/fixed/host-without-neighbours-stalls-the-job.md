# A job stalled when all neighbours of one host paused

Status: fixed

**How it showed.** Of 39 hosts, the 10 neighbours of one were paused, within `max_missing`, and the job stood still.

**Cause.** That host counted as silent too, and evicting silent hosts hung on the clock for late ranks, which they could stop.

**Fix.** Silence is counted in rounds, and a host that lacks a majority turns to further voters: see [silence in rounds](../../design/silence-in-rounds.md). In the
independent check's case the job now goes on after 7 s.

**Test.** `a_bare_majority_finds_the_voter_whose_neighbours_are_all_gone` in `crates/protocol/tests/membership/failures.rs`, and the simulator's rule
that a standstill needs a cause.

**Cost.** A host that reaches nobody in its row or column may be evicted, and then comes back.

**Attempts to break it.** None aimed at this fix. An independent check ran 37,500 fresh seeds across all families of the simulator, and none failed.
