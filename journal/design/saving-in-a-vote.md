# Saving in a vote

**The problem.** A host is pre-empted while its ranks wait for a vote's outcome, and the job has no quorum. If they wait, the state is lost (K17). If they run the plain API's `save`, it may overwrite what `update` reads (PA3).
If they save and never update, a commit leaves some shards at N and the others at N + 1 (DR1). Each fix had guessed the outcome of the vote.

**The decision.** Settle the outcome before `save` runs.

| the host | so | and its ranks |
|---|---|---|
| has yet to acknowledge the commit | it wedges that log, and aborts the votes. Only a view that drops it could still commit | leave the block, and save as they enter. That needs nothing of the program |
| has acknowledged it, and `save` leaves the body alone, as under `Replica` | either outcome will do | save N, and after a commit N + 1 |
| has acknowledged it, and `save` may spoil the body | the holders of all shards must choose alike | pledge in the folder, and save once every shard has a pledge or a file |

The folder is the only place where the two sides of a cut can meet. One exclusive `mkdir` or `open` of the same name decides between saving and updating. Only ranks that are about to be ended go there, so a hung disk holds up no healthy job.

| option | verdict |
|---|---|
| A message that tells the paused host not to update | It reads the acknowledgement first, and has updated by then. Behind a cut it never reads it |
| Save at once, and have any rank look in the folder after a long vote | Every slow step would then wait for the disk, on thousands of ranks |
| Pledges alone | Our first design. A host that is signalled alone would wait in vain, though its file and a paused host's memory make a whole state if the vote aborts. Hence the first row |
| Save only if the hosts that answer have all shards | A cut may fall between two votes. One side then refuses the commit and saves, and the other must follow |
| Run `save` in a forked child | It fails on a GPU, and with threads |
| Put the calls' buffers back after `save` | `update` may read memory that no call has seen |

**A lost acknowledgement.** If a cut loses one of two, one side has N + 1 and the other doesn't know of it. We first thought that no rule could save that job. But a file of N + 1 proves the commit, and both a formation and a host that leaves now [take it so](../bugs/fixed/VW1-a-saved-commit-is-not-matched-with-a-live-vote.md).
If the voter's host is killed before it has seen such a file, and has the only copy of a shard, the job still goes back to its last checkpoint.
