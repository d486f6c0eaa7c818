# What a rank keeps when its agent or its run ends

**The problem.** At 2e0c33d a rank that lost its agent became a new, empty incarnation, and one that found a new run raised `StateLost`. So killing only the agents lost a model that
every rank still held.

**The decision.** `Participant` keeps a `Holding`: the name of its state, of the state that its pending vote would make, and of the newest that it knows of. The rank hands that to every
agent that it connects to. The client, the simulator and the model all drive that one machine.

| question | options | chosen, and why |
|---|---|---|
| The agent dies after the vote | return "aborted" and heal; stay in `commit` | Stay. If the vote has committed and this rank is its shard's only holder, only its `update` can make that state |
| The agent dies while the program computes | reconnect at the next call; from a thread | From the sweeper thread, after 3 s. An evaluation can outlast `--give-up-after`, and the job would go back although the state lives |
| `update` fails after the state was offered | reconnect with a new offer; begin a new incarnation | The second, before the rank next enters. A new agent takes no request until the job is ready, so the rank notes that it owes one |
| A new run has another count | take the run's; keep the rank's | Keep it until the rank enters. `comm.committed`, and the count in a call between iterations, describe the state that this rank has |

The third row was missing from the first version, and was found by reading: the agent would have taken a half-updated state for current. `test_a_state_that_was_offered_and_then_spoilt_is_not_used` has it.

A process that joined late has loaded no checkpoint. So it always says that it knows of a job, and refuses to found one: it would begin from weights that nobody had loaded.

**What the older tests found** once the rule was in, each on real processes:

| symptom | cause | fix |
|---|---|---|
| a job trained from iteration 0 again, with no error | its agent and its rank died within 20 ms of the start, before the agent's first report, so the launcher knew of no run | the agent reports before any rank hears that the job runs |
| a rank failed in the last iteration, the others finished, and its launcher exited with 1 | an agent without members takes no part in commits, so it didn't know that the rank had missed one | news of departures carries the count of commits |

By reading: torchrun's workers refuse a run that they didn't found, and would have refused their own job's next one. They now know it by the run that named its state.
