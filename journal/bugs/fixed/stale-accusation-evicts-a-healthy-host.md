# A host that had been cut off came back and evicted a healthy one

Status: fixed

**How it showed.** Seven simulator seeds.

**Cause.** `patience` ran on the accuser's own clock, and an accusation could not be withdrawn.

**Fix.** Silence is counted in rounds that a majority has answered, and is never stored: see [silence in rounds](../../design/silence-in-rounds.md). Those seeds
pass.

**Test.** `a_host_that_returns_with_a_stale_accusation_evicts_nobody` in the simulator's `regressions/evictions.rs`, the family `cuts`, and the
mutation `count-rounds-without-a-majority`.

**Cost.** More messages while a host is silent: 1,462 and not 1,085 for the mean host of 1,000.

**Attempts to break it.** An independent check ran 6,000 fresh seeds of `cuts`, and none failed. The one old seed that still failed was [the check's
fault](check-counts-a-broken-link-as-working.md).
