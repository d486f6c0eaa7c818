# A restart after a drain may need `evict`

Status: open

**Found by** an independent check of the fixes to formations.

**How it shows.** One of three hosts is drained, and the other two train on. Later one of those is pre-empted, and launched again. The job waits for the drained host, though a live rank has the newest state. With --control nobody is drained.

**Cause,** from reading: with one elector left, `is_electorate` fails (count.rs). So plan.rs:158 makes the host that left absent again, and planner.rs:248 counts it as a possible voter. planner.rs:188 then waits. The same offers could come from hosts 1 and 2 having run beyond a cut, so a fix needs more evidence, such as host 1's own `LeftIn` word, and care.

**Test.** `tests/reproducers/histories/one_restart_after_a_drain_stalls_the_job.py`, expected to fail.
