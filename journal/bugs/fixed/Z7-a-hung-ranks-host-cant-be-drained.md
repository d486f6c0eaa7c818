# A hung rank's host can't be drained

Status: fixed

**Found by** an independent check of the fixes that keep a last copy.

**How it shows.** A host's rank hangs, and the job trains on without it. The operator drains that host. That costs the job nothing, so it must be granted. In the control the rank doesn't hang.

**Cause,** from reading: node/farewell.rs:158, where `is_at_rest` also counts ranks that are no members.

**Fix.** A drain doesn't wait for a rank that is no member, and whose state the job has committed past, unless that is saving.

**Cost.** A drain ends such a rank's own work, as a notice does.

**Test.** `tests/reproducers/copies/drain_of_a_hung_host_is_refused.py`.
