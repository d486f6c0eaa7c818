# Near a memory limit, an agent's death kills its rank

Status: fixed

**Found by** an independent check of the core and memory limits.

**How it shows.** Ranks sum a shared array of 96 MiB, with 72 MiB to spare under `ulimit -d`. An agent is killed. Its rank takes the array back as private memory, with no check that there is room. It then dies at its next allocation, with its shard's only copy. In the control it has 1 GiB to spare.

**Cause.** A rank that lost its agent took its shared arrays back as private memory, in case that agent still used them.

**Fix.** It holds a pidfd of its agent. If that shows the process to have ended, the arrays stay shared.

**Test.** `tests/reproducers/core/agents_death_needs_a_second_copy_of_a_shared_array.py`.

**Cost.** A rank whose agent hangs up and lives on waits a second for it to end.

**What is left.** A wait that times out still needs room for the copy, since that agent lives, and so does a rank that can't see its agent's process. `tests/reproducers/core/timeout_needs_a_second_copy_of_a_shared_array.py` is expected to fail.
