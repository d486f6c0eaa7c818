# A restart after a drain may need `evict`

Status: open

**Found by** an independent check of the fixes to formations.

**How it shows.** One of three hosts is drained, and the other two train on. Later one of those is pre-empted, and launched again. The job waits for the drained host, though a live rank has the newest state. With --control nobody is drained.

**Cause,** from reading: with one elector left, `is_electorate` fails (count.rs). So plan.rs:158 makes the host that left absent again, and planner.rs:248 counts it as a possible voter. planner.rs:188 then waits. The same offers could come from hosts 1 and 2 having run beyond a cut, so a fix needs more evidence, such as host 1's own `LeftIn` word, and care.

**Why it stays.** Take two executions. In both, host 2 is drained, host 1 leaves, and a new launcher of host 1 meets host 0. In the second, hosts 1 and 2 were launched beyond a cut in between, gave host 0 up, and trained for days. Host 0 gets the same messages in both. To go on would send the second back unnoticed, past host 2's last copy. Only a memory that outlasts a launcher can tell them apart. So without a folder no fix is possible. Nor do a folder's generations and leases prove anything: a job must be able to run beside a full or missing folder, so a run may leave no sign there. They can forbid a formation, but never allow one.

**Test.** `tests/reproducers/histories/one_restart_after_a_drain_stalls_the_job.py`, expected to fail.
