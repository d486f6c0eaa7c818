# Two reboots stalled a job that runs on half of its hosts

Status: fixed

**Found by** an independent check of the launcher's fixes. It was a regression.

**How it showed.** Of eight hosts with a `max_missing` of 4, four are dead and evicted. Two of the others reboot in turn. The job then waits for the dead four again.

**Cause.** Such a job may have a view of three, so two hosts are not too few (H3). The two that had booted counted as electors that are elsewhere, since they might have begun a later term before they booted.

**Fix.** They can't have, if half of the newest view's voters are here and have seen no proposal for its successor. An elector whose seat is here with a new launcher then counts on neither side. [SAFETY.md](../../../crates/protocol/SAFETY.md#why-formations-are-safe) has the argument. The model of lineages has the rule, and finds a violation without its condition.

**A wrong guess.** The first suspect was an earlier fix of Q6. That was undone, and the job still stalled.

**Cost.** None. If the deaths interrupt a view change, or take most of the voters, the job still needs `evict`.

**Test.** `tests/reproducers/histories/two_reboots_stall_a_job_on_half_of_its_hosts.py`.
