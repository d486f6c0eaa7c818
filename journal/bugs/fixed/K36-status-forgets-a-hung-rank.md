# `status` forgets a hung rank

Status: fixed

**Found by** an independent check of what the project admitted.

**How it shows.** `driftsum status` names a hung rank, stops naming it once it is dropped, and names it again a `patience` later. P83, P112.

**When.** `status` stops naming a hung rank for a whole `patience` once it is dropped.

**Fix.** The time from which a rank held a step up outlasts its drop, until the rank is heard.

**Cost.** `--hang-timeout` counts from the start of the hang, so a dropped rank is killed one `patience` sooner.

**Test.** `tests/reproducers/known/status_forgets_a_hung_rank.py`.
