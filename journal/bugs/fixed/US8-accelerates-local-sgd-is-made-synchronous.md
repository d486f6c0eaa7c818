# Accelerate's `LocalSGD` is silently made synchronous

Status: fixed

**Found by** an independent check with users' scripts.

**How it showed.** With no fault and no warning, the weights ended 0.066 from those on Gloo.

**Cause.** `LocalSGD` holds `no_sync` round whole steps. `Replica` averages whatever is left before each commit, so no step is local.

**Fix.** Entering `LocalSGD` with Driftsum's `Accelerator` raises `ConfigError`, on more than one rank. It can't be kept: the ranks' weights differ between two averagings, so no donor has a replacement's. The documents never offered it.

**What lost.** To refuse any step inside `no_sync` would also refuse a script that uses `trigger_sync_in_backward` there, which trains rightly.

**Test.** `tests/reproducers/scripts/accelerate_local_sgd_is_synchronous.py`.
