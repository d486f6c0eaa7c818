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

## What it gains under `Replica`

[followers-hooks.py](followers-hooks.py) has 8 replicas on one machine's processors, with 100 MB of gradients and bodies of 3 s. A rank is 6 s late in every fourth iteration.
This is one run of each, at a load of about 70 on 32 cores, with no healthy control. Its other cases have not been run.

| | batches a second | an iteration with a late rank | the others |
|---|---|---|---|
| `follow=False` | 1.55 | 9.5 to 9.6 s | 3.5 to 4.1 s |
| `follow=True` | 1.61 | 4.7 to 5.0 s | 4.0 to 4.9 s |

**The long waits are gone, but the gain is within the noise.** The late replica missed three iterations each time, and every iteration took about 0.7 s longer while records were made.
That time has not been broken down. The digest of this state takes 0.07 to 0.09 s by itself. The rest may be the record's copy into fresh pages, which all replicas make at once on this one machine.
Next: time those, let only some replicas keep records, and reuse a segment once the agent has returned it.

## Why `follow` is off by default

[The patch](followers-hooks.patch) turns it on. **The tests have not been run with it.** Three things stand in the way:

- A follower runs no `on_commit`. A script that saves from rank 0 at round numbers would miss saves whenever that rank was 250 ms late, where today it takes `patience`.
- Many tests give a long `patience` so that a busy machine drops nobody, and then assert who was present. Each would need `follow=False`, and no longer test the default.
- The figures above show no clear gain yet.

## What failed

The lab's test of followers in chaos passed once before the short grace existed, and failed under load afterwards: a healthy replica was later than the grace, and the lab called that a fault.
The test was first eased to ignore all complaints about absence, which a second reader rejected. The lab now checks that a replica was late, and that each struck rank comes back.
The test still ignores "lacks healthy ranks", so only the simulator bounds false drops.
