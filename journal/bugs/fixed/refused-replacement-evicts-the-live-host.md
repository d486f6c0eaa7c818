# A replacement that had been refused still evicted the live host, and the state with it

Status: fixed

**How it showed.** Two of five hosts were paused, and a replacement was started for one. That host woke, and the replacement was told that its rank
was taken. When the other host woke, the job ended in `StateLost`.

**Cause.** A claim stayed among the requests for the whole epoch, and the change evicted its host even if that had reported. The simulator never
replaced a host that still ran.

**Fix.** The proposer ignores a claim on a host that has reported, has a member, and is not silent as it proposes. A host that has been silent for
`patience` and has a replacement is still replaced, even if it wakes a moment later: until then it looks like one that lost power.

**Test.** In the simulator's `regressions/partings.rs`, `a_replacement_that_was_turned_away_does_not_get_the_place_later`; the family `strays`; the
mutation `grant-a-stale-claim`.

**Cost.** A host that dies just after it has reported is replaced one view later.

**Attempts to break it.** An independent check ran 4,500 fresh seeds of `strays`, and none failed.
