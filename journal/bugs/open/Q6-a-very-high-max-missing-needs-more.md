# A very high `max_missing` needs more hosts to start

Status: open

**Found by** an independent check of the fixes to formations.

**How it shows.** Six of eight hosts are launched with --new and a `max_missing` of 4. They never start. With --control `max_missing` is 3, and they do.

**Cause,** from reading: `may_close` in count.rs.

**A fix that failed.** A run on half of its ranks kept enough dead ones open that no view was smaller than a commit, which allowed a looser count. That count was not shown to be safe, so it is undone. It was also suspected of [LA2](LA2-two-reboots-stall-a-job-on-half.md), which shows without it too.

**Test.** `tests/reproducers/histories/new_job_waits_for_a_quarter_of_its_hosts.py`, expected to fail.
