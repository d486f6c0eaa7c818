# `status` forgets a hung rank

Status: open

**Found by** an independent check of what the project admitted.

**How it shows.** `driftsum status` names a hung rank, stops naming it once it is dropped, and names it again a `patience` later. P83, P112.

**When.** `status` stops naming a hung rank for a whole `patience` once it is dropped.

**Fix to try.** Keep the rank's clock through the drop.

**Test.** `tests/reproducers/known/status_forgets_a_hung_rank.py`, expected to fail.
