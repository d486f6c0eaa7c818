# How an operator ends a wait

**Problem.** Silence no longer ends a job, so a job may wait for ever for a host that is dead. Somebody who knows must be able to see that, and to say so. Before, `driftsum status` said
"wrong nothing" and exited with 0 while a hung rank held everybody up, and it showed no spares.

| choice | why, and what else was considered |
|---|---|
| `evict` is one more purpose of the agents' handshake | it needs the token and can't be replayed, as for `status`. A file or a signal for the launcher would work only on one of the job's hosts, and only under a launcher |
| the agent sends its hostfile with each status | after a power cut no view remembers the absent hosts, but their lines still name them |
| a number is refused once a spare has that place | `status` numbers hosts by their ranks and the hostfile by its lines. The two then differ, and both hosts may be silent |
| all names are checked before any is evicted | a slip in the last of them would otherwise leave half of the command done |
| a hung rank is the node's finding, which the launcher acts on too | the client could work it out from the age of a step, but would then miss a rank that has been dropped, and disagree with the launcher |

**What went wrong.** The first tests asked 127.0.0.2 and found no agent, since a job on loopback listens on 127.0.0.1 alone. `status` now knows that. And a pause of 7 s made all seven other
hosts log that they had no spare. That line now waits for `patience`.
The first `evict` asked only the job whether a host answers. An independent check then evicted a live host through a spare whose view was a second old. It now also dials the host itself.

**What can't be checked.** That the host is dead. `evict` refuses one that answers, but a host that is only cut off may train on beside the rest.
