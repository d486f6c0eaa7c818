# Hung replicas were dropped one `patience` at a time

Status: fixed

**How it showed.** Six hung replicas cost 13 s with a `patience` of 2 s.

**Cause.** Each view change dropped one replica and restarted all clocks, a rule that only replicas with another library inside need.

**Fix.** Late replicas go together, and a clock that is past halfway outlasts a view change: see [frozen ranks](../../design/frozen-ranks.md). The independent
check's case now takes 2.2 s.

**Test.** `test_hung_replicas_are_dropped_together` in `tests/test_stalls.py`, and the mutation `restart-every-clock`.

**Cost.** It may cost a second abort, of an attempt that has just begun.

**Attempts to break it.** None aimed at this fix. An independent check ran 37,500 fresh seeds across all families of the simulator, and none failed.
