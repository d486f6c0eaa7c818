# How can the simulator check a job that has several runs?

**The problem.** The simulator followed one run. A second one ended the seed (`StartedOver`), and so did a lost quorum, so 4% of all seeds were
excused just where formations begin. A host and its place were one number, and there was no launcher. Of 600 `outages` seeds on the protocol before formations, 18 broke the new rules
on forks and losses, and 503 got stuck, mostly since no launcher got any orders.

## The options

| question | option | why not, or why |
|---|---|---|
| one history or several? | Treat a formation as one more view change, as a rank sees it. | An absent host may install a view of the old run after the new one has formed, and may see a commit that the new run does again. One log can't hold both. |
| | **A record for each run, and rules between records.** | The five promises' checkers stay as they were. `faults/history.rs` adds what holds between runs. |
| who holds a state? | Read the offers, or the ranks' `Holding`. | That checks the code against itself. |
| | **Look into the processes:** a digest of the state, its name, and a pending vote. | A rank that was dropped, or whose host is cut off, still counts. So does one that a launcher has killed at this very moment. |
| when have two runs both committed? | Any commit of the old run that is seen after the new one formed. | Wrong: news of a commit can be late. |
| | **A commit whose last vote was cast after a later run had formed, if that run commits too.** | A run that forms and never commits harms nobody. |
| the launcher | Link the real one. | It is processes, signals and pipes, and decides nothing about other hosts. |
| | **A stand-in of 250 lines that obeys `Orders`.** | The real one has tests on real processes. The stand-in must read the same fields, as the first bug below shows. |
| liveness | Restart everything once the faults stop. | It would never show that a spare is used, or that a job goes on beside a dead host. |
| | **An operator who does as little as the rules allow.** | It works out the count by itself, and evicts or boots only when that forbids a formation. |

## What it found

The sweeps came to over 100,000 seeds, on a protocol that was still changing. The last had 21,300 fresh ones, of which one failed, since the check counted a state
that a running `update` was overwriting. That is short of the 200,000 that were wanted. No seed gave a wrong sum, a fork or two runs that both commit.

| fault | how often | fix |
|---|---|---|
| Two holders of a shard hung together, and each launcher killed its own. The agent knew (`Hung::is_last_copy`), but said so in a field that the launcher doesn't read. | 1 in 2,000 of `outages` | `last_copies` has both. |
| `StateLost` with nobody absent and the newest state whole, since hosts that had booted were enough to commit. | up to 13 in 600 | The job goes on from that state. |
| A plain job ran on for ever without a rank that its launcher had been told not to replace. | 1 in 5,000 | All hosts start again once any has given a rank up. |
| A hung rank was never killed if its shard's other holder was on the same host. | 3 in 8,000 | It is. |
| A spare never got the place of a dead host that had no members. | 1 in 8,000 | It does. |
| A plain job that had lost every agent waited `--give-up-after` for a dead spare. | 3 in 8,000 | It starts again at once. |
| A launcher never ended, since its rank still hung after a spare had finished for it. | 1 in 8,000 | The verdict names that rank. |
| Some replicas had closed, the rest trained on, and then their agents died. The next view said `Finished`, the newest state was given up, and the pending votes were never answered. | 1 in 1,000 of `exchanges`, and in no other family | A view that doesn't know the count of commits leaves the end to a formation. |
| A rank was killed as hung just after a split had healed, before the news that its other holder had died. | 1 in 5,000 | No kill just after a stall. |
| A plain job waited for ever for its run to recover, while a voter was bound by a plan whose other agents had died. | 1 in 1,500 of `consents` | After 3 s bound, its offer no longer counts as a vote. |
| A spare stayed with its claim to a place whose host had returned, so another place stayed empty. | 1 in 8,000 | It chooses again. |
| Without launchers, new agents kept leaving the formation of the one agent that remembered the job. | 1 in 8,000 | They stay until a voter answers. |
| A spare on the smaller side of a split claimed a place, and the claim evicted a sound host once the split had healed. | 1 in 8,000 | Only a voter that hears a majority names vacant places. |
| A host that was evicted while it was only cut off made the view change ten times a second. | by a mistake of the simulated operator | It refutes its death. |

An independent check on real processes found the second, third and several others at the same time.

## Wrong guesses

- I first excused `StateLost` when the booted hosts were enough to commit, since the rule allowed it. The excuse was wide enough to hide jobs in which no rank had
  died at all. The right answer was to change the rule, and delete the excuse.
- I took every hung rank for one that must be killed. Three kinds can't be told from work: a process that has never been a member, several ranks that stop together,
  and a rank whose other holders wait in groups that it isn't in. The job waits for those, and so the operator wakes them.
- My operator evicted every absent host that had ever moved, and so a live one. It now waits for the hosts to find each other first.
- Random faults seldom hit a plan between its first consent and its last: 3 of 400 `outages` seeds had an agent return to its run. The family `consents` strikes
  at that moment, and ends the earlier faults just then. 75 of 1,500 reach it.
- A case that killed all agents 0 to 4 ms after the first vote never left a vote pending, since all hosts heard the last one together. It needs 20 ms of jitter.
- Four mutations seemed caught, all by one seed that also failed without them. Their own cases had stopped catching them, since the job now got by in another way, mostly by a formation. Those cases now demand that no run forms, or
  that the job goes on during the pause. A search must start from seeds that pass.
- An independent check found four of the new checks too lax. The worst let a plain job start again with no cause at all.
