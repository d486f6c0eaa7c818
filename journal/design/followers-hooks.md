# What must a program give, so that its replicas can follow?

[Followers](followers.md) replay records that only the program understands. This page is about the rank's side: the hooks, the barrier, and `Replica`.

## The hooks

`share_updates(record, replay, after=None)` stands beside `share_state(save, load)`. The plain contract already says that the state changes only in `update`, so most programs need two functions.

| question | decision | why |
|---|---|---|
| Does the agent see a record's parts? | No. It gets one buffer, in a fresh segment that it keeps with no copy | Only ranks need the framing. Reusing segments would keep memory in the rank that the agent believes it has freed |
| What if `record` raises? | Python logs it, and the record is left out | Every holder runs it at once, and first after a fault. Counting it as a crash would lose the state to a typo |
| What if the last record was left out? | The rank declines snapshots too | A snapshot with no records after it leads nowhere |
| Is there a stage `Replaying`? | No, though the design had one | The rank stays in `Entering`, and has no state while the hook runs. That alone keeps a signal's handler from saving half a replay |

## The barrier

The design has a rank make a barrier with its replica before its first call across replicas. Taken literally that deadlocks a hierarchical sum: the leader waits in the barrier, and its mate waits for the leader's broadcast.
So a rank *comes* to the barrier with its first call of any kind, or with its vote, and only calls across replicas *wait* for it.
A body that begins with a call within its replica thus passes the barrier early, and a late rank may then abort the attempt, as it would have anyway. Replicas with another library inside make none, since their waits there can't be seen.

## `Replica`

A record is `SharedState.save` twice, without the parameters and the optimizers' tensors: once with the gradients before the update, and once with the position at the next entry.
So buffers, modes, schedulers, scalers and sharded tensors travel by the code that a heal uses.

- **The check is a whole digest, and not a sample.** The design had sampled weights, and version counters to notice other writes. But `weight.data.mul_()` raises no counter, and an optimizer's hook may read anything.
  With the digest by which replicas are compared, no list of what an update may read has to be complete. A mismatch heals that rank, and the next attempt's first call turns following off in all.
- **Following is on only in training loops.** In `record()`, rank 0 often evaluates alone while the others return `None`. With the short grace it would be dropped, and `None` recorded.
- **A loop's end waits for a follower.** Otherwise a rank that was 300 ms late in one of the last two iterations would lack the final state.
- **A replay counts as a heal** in `Position.heals`. The rules for `break` and for votes on a difference ask whether a rank has moved on without its body, and not how.
- **Iteration 0 has no record,** since its body spreads the first replica's weights.
