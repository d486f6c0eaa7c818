# A detached child's borrowed result can change

Status: fixed

**Found by** an independent check of the fixes to the clients.

**How it shows.** Rank 1 forks a child to save a borrowed result, and leaves the job. The child closes what it has inherited, as a daemon does. Rank 0 goes on, on the same host, and the child's result turns into a later step's. --control: the child keeps its descriptors.

**Cause.** Once the rank had left, only a pipe kept its results on loan, and the child had closed that.

**Fix.** The lease is a mapping of a file, as the parent's own watch on its children already was. The agent keeps the results for as long as it can't seal that file.

**Test.** `tests/reproducers/edges/detached_childs_borrowed_result_changes.py`.

**Cost.** One page of addresses for each connection to an agent.
