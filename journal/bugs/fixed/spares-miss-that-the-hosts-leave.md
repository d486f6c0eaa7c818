# Spares missed that the hosts had left

**Found by** [Q3](Q3-an-early-preemption-ends-the-job.md)'s reproducer, which failed once on a busy machine, and in 1 of 15 runs whose SIGTERM came right after `init`.

**How it showed.** Both hosts were pre-empted, and left in good order. The spares waited for them, as for hosts that may be cut off.

**Cause.** A host that left told only the spares that had called on it in the last two seconds. A spare's first call may come before the host has heard that the run begins, and was then not counted. A spare that was paused made none.

**Fix.** It also tells every spare among the electors that it has ever met, in the formation or since.

**Cost.** One message to each such spare as a host leaves.

**Test.** `tests/reproducers/histories/paused_spares_miss_that_the_hosts_leave.py`.
