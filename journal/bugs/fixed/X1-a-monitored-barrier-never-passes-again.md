# After one failed `monitored_barrier`, none passed again

Status: fixed

**Found by** an independent check of the fixes to the clients.

**How it showed.** The next one raised `ConfigError`.

**Cause.** [The rule for unclaimed calls](D1-a-done-call-lacks-its-sum.md) brought this. The backend gave an operation up by dropping its handles, which now stops their group.

**Fix.** It calls `give_up` on each handle.

**Test.** `tests/reproducers/edges/monitored_barrier_never_passes_again.py`.

**Cost.** None on a healthy call.
