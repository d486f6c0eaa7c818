# Two reboots stall a job that runs on half of its hosts

Status: open

**Found by** an independent check of the launcher's fixes.

**How it shows.** Of eight hosts with a `max_missing` of 4, four are dead and evicted. Two of the others reboot in turn. The job then waits for the dead four again.

**Cause.** Not known. d2df974d goes on. A guess: `may_close` in count.rs allows fewer absent hosts than it did, and an eviction ends with the next commit.

**A fix that failed.** The first guess was the fix of [Q6](Q6-a-very-high-max-missing-needs-more.md), which kept seven ranks open. That is undone, and the job still stalls.

**Test.** `tests/reproducers/histories/two_reboots_stall_a_job_on_half_of_its_hosts.py`, expected to fail.
