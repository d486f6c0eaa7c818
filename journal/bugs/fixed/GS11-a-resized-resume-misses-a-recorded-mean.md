# After a resume with more replicas, a mean between loops gave each rank its own input

Status: fixed

**Found by** an independent check of replays and repeated steps.

**How it showed.** The ranks trained on with 1.0, 2.0 and 3.0 for a mean that was 1.5, with a warning and exit 0.

**Cause.** A recorded result was known by its group's ranks.

**Fix.** A mean, a minimum, a maximum or a broadcast of all replicas is known by its shards. A `SUM` or a gather is not: the script may divide it by the new number of ranks, which would be wrong in silence. Those count with K2's remainder.

**Test.** Its reproducer.
