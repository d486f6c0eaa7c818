# A false `evict` trains a finished job again

Status: open

**Found by** an independent check of the launcher's fixes.

**How it shows.** A host is cut off, and the operator evicts the two others there. Their leases refute that, and the host waits. They finish and remove their leases. The host then commits old iterations again, with other results.

**Cause,** from reading: live leases only delay an eviction, which stays in force (`Planner::aim`).

**Why it stays.** No fix has been tried yet. An eviction could be withdrawn once a lease of that host is seen renewed after it, but a listing doesn't tell a renewed lease from one that has yet to expire. Or the folder could note that a launch has finished.

**Test.** `tests/reproducers/histories/refuted_evict_trains_a_finished_job_again.py`, expected to fail.
