# Accelerate's `LocalSGD` is silently made synchronous

Status: open

**Found by** an independent check with users' scripts.

**How it showed.** With no fault and no warning, the weights ended 0.066 from those on Gloo.

**Cause.** `LocalSGD` holds `no_sync` round whole steps. `Replica` averages whatever is left before each commit, so no step is local.

**Test.** `tests/reproducers/scripts/accelerate_local_sgd_is_synchronous.py`.
