# Near a memory limit, an agent's death kills its rank

Status: open

**Found by** an independent check of the core and memory limits.

**How it shows.** Ranks sum a shared array of 96 MiB, with 72 MiB to spare under `ulimit -d`. An agent is killed. Its rank takes the array back as private memory, with no check that there is room. It then dies at its next allocation, with its shard's only copy. In the control it has 1 GiB to spare.

**Cause,** from reading: `make_private` (`crates/driftsum/src/shared.rs:86`) and `Array::take_back` (`lent_array.rs`) have no reservation. Under a control group the copied pages would count in the same way (inferred). - **Fix.** Keep the array shared if the agent is known to be dead, since it can't write any more. For a frozen one, reserve the room.

**Test.** `tests/reproducers/core/agents_death_needs_a_second_copy_of_a_shared_array.py`, expected to fail.
