# Checking transactions

[Transactions](../design/transactions.md) replaced replay, whose rules had mixed up iterations three times. This is how the new rules are
checked, and what the checks found. [failed-runs.md](failed-runs.md) has every failing seed.

## The oracle

Replay needed a checker with a dozen excuses, because a rank could rightly be in many places. The simulator also had its own copy of
the client's logic for finding that place, so a bug in the client's copy could not show. Now the simulated rank drives the client's
`Participant`, and one sentence is checked: a current rank's state is the fold of the committed iterations.

| how to represent a state | for | against |
|---|---|---|
| the number of iterations applied | tiny | says nothing about which attempt's sums went in. The model uses it, and checks that separately |
| the list of all results | a failure could show the difference | grows with the run, and is in every input |
| a digest of the previous state and of the results' formulas | one word, so every input can carry the state that it came from | a failure names only the rank and the iteration |

The simulator uses the digest. Since a transfer of state is an ordinary broadcast of an input, the five promises check healing for
nothing, and `load` just takes the digest from the symbol that arrives.

## The model

It drives the real `Participant`, `Gate`, `Commit` and `Change`. To stay within a test's time it chooses a view in one turn, lets an
agent in an old view do nothing but install a newer one, and delivers a rank's messages at once. The crate's other model justifies the
first. The second is argued: a choice reads only the reporters' acknowledgements, so any other turn could have come before it. The
simulator covers the third.

`stateright` checks liveness only along some paths. So faults and iterations are limited and view changes are not: each needs a real
wish. Every path then ends, and "the job never hangs" becomes an invariant: a state in which only a fault can happen must be a finished
or a lost job. That property alone catches a quarter of the mutations.

| exploration | states |
|---|---|
| three replicas of one rank: two faults of any kind | 2,582,341 |
| the same, when nobody may be missing | 1,139,202 |
| the last donor is at risk | 230,805 |
| calls outside iterations, with one fault and with two | 72,788 and 754,034 |
| replicas span hosts | 386,979 |
| each replica has lost another shard | 2,487,646 |
| three replicas of two shards | 2,613,034 |
| another library inside a replica | 135,952 |

The model found no fault in the rules. Its first failure was its own: it took a replaced member for one that had stayed.

## What the simulator found

No seed gave a wrong sum. All of these lie in what the model leaves out: timers, the node, and the end of a job.

| fault | how rare | fix |
|---|---|---|
| An admission waited for a commit, the commit for a silent host, and its eviction was affordable only with that admission. | 1 in 1,000 | A host accuses the silent whenever any wish is waiting. My first fix looked only at the host's own wishes, and the next 11,000 seeds showed that the held-up host need not be the sponsor. |
| A commit could be void, like any step that lacks memory, and a void step is committed without everyone's call. An iteration was applied that one rank had not voted for. | 1 in 11,000 | A commit is never void. Real memory doesn't fail for 0 bytes, so this could not yet have happened, but nothing said so. |
| A rank that was admitted at the job's last commit waited for ever, if it shared a host with one that had closed. | 1 in 1,000, once the last iteration had long pauses | In a stalled view, a closed rank is dropped at once. |
| The last view change waited for a silent host of an absent replica, whose state a commit had made worthless. | 1 in 260,000 | After a commit, a change waits only for the hosts that took part in it. Other changes no longer wait for such a host either. |
| In a plain job, a view change failed the call that a rank was blocked in, and the rank was at once dropped as late for the next. | 1 in 140,000 | That restarts its clock. |

Fifteen more failures were the test's. Twelve kept a host without power down for good while the other copies of a shard died. The job
can't tell that host from a paused one, so it waits, as it should. **A launcher must therefore replace a silent host even if
`max_missing` would cover it**, or the job learns of `StateLost` only by its timeouts.

## What is not checked

- Any later view justifies `Aborted`. Only the model and one corner check that an admission aborts nothing.
- Another library inside a replica has no timing in the model, and is not in the simulator: its waits and restarts are the PyTorch layer's
  and the launcher's, and a copy of those would test only the copy.
- The models' mutations show that each rule is needed as it is written here. Two rules of the design have no code of their own to weaken:
  that a plain job has no marks, and that a log holds only commits. Their patches break the nearest thing.
