# Near a memory limit, an agent's death kills its rank

Status: fixed

**Found by** an independent check of the core and memory limits.

**How it shows.** Ranks sum a shared array of 96 MiB, with 72 MiB to spare under `ulimit -d`. An agent is killed. Its rank takes the array back as private memory, with no check that there is room. It then dies at its next allocation, with its shard's only copy. In the control it has 1 GiB to spare.

**Cause.** A rank that lost its agent took its shared arrays back as private memory, in case that agent still used them.

**Fix.** It holds a pidfd of its agent. If that shows the process to have ended, the arrays stay shared.

**Test.** `tests/reproducers/core/agents_death_needs_a_second_copy_of_a_shared_array.py`.

**Cost.** A rank whose agent hangs up and lives on waits a second for it to end.

**A wait that times out** did the same, since that agent lives. The limit counts all of a private mapping at once, and no shared one. So under `ulimit -d` a rank now copies a shared array for the agent as it does an ordinary one, and has nothing to take back.
That costs such ranks the speed of shared arrays, and every call on one a `getrlimit`. The test is `tests/reproducers/core/timeout_needs_a_second_copy_of_a_shared_array.py`. The first reproducer now passes by this rule too, so `test_an_agents_death_takes_no_copy_of_a_shared_array` guards the pidfd.

To reserve the room in `empty` would also have passed, but would end healthy jobs that fit today. To look at the room as the call is made says nothing of the room at its timeout.

**What can't be fixed.** If the machine or the control group itself has no memory to spare for a copy, the array is still lent. After a failed wait the program may overwrite it, while the step still needs the old bytes. Those are two contents, so they take the memory of two arrays. Only a refusal of the call in a healthy run could avoid that.
