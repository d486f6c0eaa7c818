# A detached child's borrowed result can change

Status: open

**Found by** an independent check of the fixes to the clients.

**How it shows.** Rank 1 forks a child to save a borrowed result, and leaves the job. The child closes what it has inherited, as a daemon does. Rank 0 goes on, on the same host, and the child's result turns into a later step's. --control: the child keeps its descriptors.

**Cause,** from reading: `fork/heir.rs` allows for such a child only while the parent lives. After that only the lease's pipe (`agent_channel.rs:77`) holds the loan.

**Test.** `tests/reproducers/edges/detached_childs_borrowed_result_changes.py`, expected to fail.
