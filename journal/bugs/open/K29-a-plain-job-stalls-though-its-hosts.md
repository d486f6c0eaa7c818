# A plain job stalls though its hosts are back

Status: open

**Found by** an independent check of what the project admitted.

**How it shows.** Nothing restarts a plain job's ranks. Two of its three hosts are killed, and are started again by hand. The job never goes on. P37, P43.

**Cause.** Its view has no quorum, and only a transactional job can form a new run from live ranks.

**Test.** `tests/reproducers/known/plain_job_stalls_though_its_hosts_are_back.py`, expected to fail.
