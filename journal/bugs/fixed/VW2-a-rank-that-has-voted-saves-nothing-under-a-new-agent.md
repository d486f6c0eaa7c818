# After its agent's death, a rank that had voted saved nothing at a pre-emption

**Found by** an independent check of the promises.

**How it showed.** An agent dies while its rank waits in a vote, and a silent host keeps the new agent out of the job. After SIGTERM the rank saves nothing, and its launcher waits until the scheduler kills. P190. d2df974d has it too.

**Cause.** An agent had a voter save only if it had that vote's call, and could name a silent host. A new agent has neither.

**Fix.** A rank that has a vote, and is no member of its agent's view, counts as held up in that vote. It gets the usual `patience` for the outcome, and is then told to save by [the usual rules](../../design/saving-in-a-vote.md). The new agent never refuses that commit, since the dead one may have acknowledged it.

**Cost.** If the job would have admitted the new agent just after that, the rank may save the state before its vote, and one iteration is made again.

**Test.** `tests/reproducers/core/new_agent_saves_nothing_of_a_rank_that_has_voted.py`.
