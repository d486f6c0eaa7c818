# A plain job stalls though its hosts are back

Status: open

**Found by** an independent check of what the project admitted.

**How it shows.** Nothing restarts a plain job's ranks. Two of its three hosts are killed, and are started again by hand. The job never goes on. P37, P43.

**Cause.** Its view has no quorum, and only a transactional job can form a new run from live ranks.

**Why it stays.** No fix was built. The last host can't know whether the other two had left it out and gone on, so it can't know which step of each group is next. A formation for plain jobs would have to agree on that, or end every group. P43 promises a whole job only while a quorum lives. `--restart-job` starts such a job again.

**Test.** `tests/reproducers/known/plain_job_stalls_though_its_hosts_are_back.py`, expected to fail.
