# After all ranks have left a `Replica`'s loop by `break`, a collective raises `Aborted`

Status: open

**How it showed.** An independent check ran random scripts of several loops. In one, all ranks stopped early by `break`, and then called `dist.all_reduce`. Every rank got `Aborted`, with no fault at all.
The documents allow such a `break`, and say that collectives work between and after loops (P105).

**Cause.** `break` aborts the attempt, and a call between iterations can only follow a commit.

**Fix.** None tried. `wait_for_all` commits an empty iteration, after which collectives work again. `Replica` can't simply do that at the `break`, since it can't tell whether all ranks have left the loop.

**Test.** `tests/test_replica_calls_after_a_break.py`, whose case without `wait_for_all` is expected to fail.
