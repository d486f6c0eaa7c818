# After its agent's death, a rank that had voted saved nothing at a pre-emption

**Found by** an independent check of the promises.

**How it showed.** An agent dies while its rank waits in a vote, and a silent host keeps the new agent out of the job. After SIGTERM the rank saves nothing, and its launcher waits until the scheduler kills. P190. d2df974d has it too.

**Cause.** An agent had a voter save only if it had that vote's call, and could name a silent host. A new agent has neither.

**Test.** `tests/reproducers/core/new_agent_saves_nothing_of_a_rank_that_has_voted.py`.
