# How a job saves itself, and resumes

**The problem.** A job survived anything that left one copy of each shard. If all hosts died, or a scheduler requeued it, it began from 0 unless the script had found its own checkpoint. And `save_checkpoint` held training up for the whole write.
The rules are in [SAFETY.md](../../crates/protocol/SAFETY.md#why-checkpoints-are-safe).

## Who chooses the checkpoint?

| option | verdict |
|---|---|
| The ranks agree on one in `init`, and add its count to the job's | No change to the protocol. But going back always restarts every rank, and a host that leaves with the only copy of one shard can't hand it on through a file. Not built |
| Each rank loads a file, and offers that as its state | Ranks choose before they have met, so one damaged file leaves them with different states. And `load` isn't known until after `init`. Not built |
| **Offers list the folder, and a view counts a file as a donor** | Built. Healing, and `Replica`'s replay of its loops, work unchanged. One rank reads each file, and broadcasts it to the other replicas |

Ranks list the folder, and not their agent: the agent would need a thread that may block on NFS, and may not have the ranks' mounts. A spare with no ranks then sees nothing, so a job of spares alone starts its ranks first.

CRCs are checked only as a file is loaded, which spares reading it twice. A bad file is renamed, the run ends, and the next formation finds the older checkpoint.

## How do all shards choose the same iteration?

| option | verdict |
|---|---|
| Each host's clock, rounded | Hosts differ by one iteration whenever the boundary falls between their commits, and by more with skew. The mutation `save-by-each-hosts-own-clock` shows it |
| A view change | It may abort an attempt, and `Replica` hashes its state in each new view |
| A small all-reduce every so many iterations | It must guess the pace, and a replacement must learn the schedule |
| **A mark on the commit's acks** | Built. One byte an ack, and no message more. `Busy` outranks `Due`, so a slow writer delays all shards alike |

The copy is taken on entering, and not after `update`. `on_commit` has then run. But a loop may resume with a lower count, or from a save that was made as it closed, and must then know that before it enters.
So each rank also loads its file in `share_state`. The job doesn't count on that load, which keeps it out of the protocol, at the price of a second one. Entering and stepping back would load once, but leaves the rank unable to make a call after its loop.

## What if that early load doesn't happen?

It began as a best effort, and each way of missing it let a finished loop run once more: a lost rank in the replica, a `load` that uses a later definition, or a replacement in place of a founder.

| option | verdict |
|---|---|
| Try again when the program reads `committed` | Built, and removed. A loop may test its own state, and the second try can fail too |
| Abort the first attempt of a rank that entered with a stale count | A program that retries until it commits still goes too far, and many replicas would add up to `TooManyAborts`. Not built |
| Each rank checks every shard's file, with no agreement | It reads `replica_size` times as much. Not built |
| **`share_state` loads or fails** | Built. A rank that can't agree loads alone, and makes no call until it has entered. A replacement loads if the job's count is a checkpoint's |

Of the 7 new cases with lost ranks, 4 failed before. The price is a second load in a replacement that joins a stalled job, and an error for a `load` that can't run yet, which shows only once there is a checkpoint.

## What it costs

A save of 1 GB makes one step 0.07 s longer, at the median of 15, and 0.12 s at most. `save_checkpoint` takes 0.32 s on the same fast disk.
That is `benchmarks/checkpoints.py`, with four ranks on 32 cores of an EPYC that grants huge pages. Copies from a GPU have not been timed.

## Wrong guesses

- At first each rank chose by itself what to load in `share_state`. With one damaged file, a call before the loop then mixed a loaded shard with an initial one. A replica's ranks now agree first.
- A `Replica` that is behind the job loads, resigns, replays, and loads again. When all ranks resume, the first to resign aborted the others' loads, up to once a rank. They now wait for each other first.
- A JSON header brought `serde_json` into the library. Its `PartialEq` for integers breaks type inference in users' programs, as it did in two of our own tests. The header is postcard's now.
- A test that hung in CI was first blamed on the early load. It had looked for the writer's thread by name, which a thread has only once it has run, and then waited for a save that was rightly left out. With four copies on two cores that happened in 3 of 58 runs, and after the change in none of 193.
- The new family of seeds found nothing wrong in 5,000 but an older fault: a host that woke from a pause vouched for a paused peer for 5 s.

## Limits

- One script that is run with other arguments looks like one that was requeued: see [whose checkpoint it is](whose-checkpoint.md).
- A state is [compared as it is saved](../bugs/fixed/S12-a-corrupt-replica-is-saved.md) only with `Replica`, and three replicas or more.
- The simulator's disk is coherent. [NFS's caches](../bugs/open/K20-nfs-hides-the-newest-checkpoint.md) are not modelled.
