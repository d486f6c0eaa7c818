# Iterations as transactions, in place of replay

**The problem.** A step of one group was final, but a model's state moves by iterations, across all groups, and nobody agreed that
an iteration had happened. A rank that came back had to rebuild one position from many logs and from past results that might be
gone. Such a position need not exist. We knew from the record: three wrong results ([emptied groups](../superseded/emptied-groups.md),
[one iteration in every group](../superseded/one-iteration-in-every-group.md), [giving an iteration up](../superseded/giving-an-iteration-up.md)), each
fixed by one more rule, and seeds 177511, 1000497857 and 1000314417, which still stalled. And a sharded model could not survive a
crash at all, since replaying gradients doesn't restore a shard.

**The old design** is whole in commit `3be353e`. Each host kept a history of results. A dropped rank fetched them and went through the
steps that it had missed, with `lag` telling it when to skip its own computing. A newcomer took a snapshot, asked each group for
its step at that moment ("bearings"), and applied once it had caught up. Claims and horizons sorted out newcomers that had landed in
different iterations.

**The new one** agrees on the iteration, and keeps nothing: see [the argument](../../crates/protocol/SAFETY.md#why-iterations-are-safe). A plain job
keeps its commit and cut, and a rank returns to it at the cut.

| lines, with unit tests | replay | transactions |
|---|---|---|
| `crates/protocol/src` | 15,120 | 13,443: 3,619 removed and 1,942 added |
| of which `node/` | 2,858 in 14 files | 1,724 in 10 |
| of which `iteration/`, the rules themselves | | 697 |
| `crates/driftsum/src`, the client | 4,112 | 4,443: 701 removed and 1,032 added |
| `python/`, with `Replica` | | 302 removed and 1,179 added |

The protocol shrank by a ninth, which is less than the 3,100 lines that replay took, since what replaces it also does more. The client
grew: it now moves state in pieces. Nine kinds of message between agents went, and none was added. With tests, checkers and documents, the change
removed 7,815 lines and added 13,023 (`git diff --shortstat 61475ff 4578d41`). So the library as a whole did not get smaller, as we had hoped.

## Choices

| question | options | chosen, and why |
|---|---|---|
| What is a commit? | Acknowledgements alone, once a host's ranks have voted: one hop. Or a barrier and then acknowledgements. | The barrier. The cut is the least report of the *survivors*, so with acknowledgements alone an iteration could commit without the vote of a host that died, or whose rank had asked to abort. Given up on paper. |
| How does "the last commit of this view" reach every host? | A bit in the barrier's data, or a mark on the acknowledgement. | The mark. A node never reads bytes. It is tied to a count, since a host may hear of commit k + 1 before it has released k. |
| How does a host without present ranks get its wish heard? | Flood it, or tell one host that commits, and another every 150 ms. | One host. A single mark is enough. |
| Who numbers a call? | The rank, which would need every group's cut. Or its agent. | The agent: a member's next call is always for `completed + unanswered`. So a newcomer is told nothing about groups, and `Standing`, `Locate` and `Begin` went. |
| How are provisional steps kept apart? | A field in every message, or one bit of the group's id. | The bit. The data path sees one more group, whose cut is always 0. |
| Whose reports does a view change wait for? | Every host with a member, or only those with a present one. | Those with a present or a current one. Then "a member whose host did not report is empty" needs no rule: it was empty already. |
| How does state move? | A transfer of its own, or broadcasts. | Broadcasts in a group of the donor and its receivers. They get hedging, relays and slow-NIC handling for nothing. |
| When is a provisional call answered? | Once its host holds the result, or once all hosts do, as for any step. | Once all do, and nothing is kept after that. The first would save one hop in three for `all_reduce` alone, since other collectives still need their input. But a repeated frame may still be reading that input too. Not built. |
| How does a rank that is out learn that the job has finished? | A message from a host whose rank has closed, or the view. | The view: no copy of a shard is left, and current ranks left on purpose. One rank that closes is not the end of a job. |
| How is a silent restart at iteration 0 prevented? | A request from a rank that has outlived its run, or a bit in its incarnation. | The bit, which is in the first view. A request could come after that rank had been dropped and the others had begun. |

## What also went

- **Listing small groups.** A subgroup on few hosts used to wait for a view that listed it, so that it could not vanish and begin again
  from step 0. No rank returns to a plain subgroup now, and a transactional one keeps nothing. That saves a view change at each such
  group's first call.
- **Ranks "on their way back".** They could not apply before they had caught up, so a view change had to excuse them. Now they apply at once.

## Where the rules that we began with were not enough

- **Binding to the oldest epoch can hang** with another library inside the replica. Rank A is paused before it enters, and its mate B waits
  for it in Gloo. Both look late, and are dropped. A wakes and asks to enter, which needs B to be a member, but B asks only by entering, and
  is still waiting for A. So a rank now waits only briefly to enter, and tells its mates if it could not: `Participant::bind(None)`.
- **"Wait for the next commit" needs a bound.** A job may stay between iterations for longer than `timeout`, and a newcomer's `init()` would
  fail meanwhile. My first bound was half of `timeout`, which kept a restarted host waiting 30 s for an idle job. Now the change begins once a host's
  ranks have been between iterations for a second.
- **"Most ranks have called" never holds for one of two replicas,** so a stopped rank would never be dropped. Half is enough in a
  transactional job.

## What I got wrong

The simulator found these in my first version. None gave a wrong state, though the first could have.
[Checking transactions](../checking/checking-transactions.md) has the method, and [failed runs](../checking/failed-runs.md) the seeds.

- A commit was a step like any other, so it could be *void*, and a void step commits without every rank's part. A commit is now never void.
- An admission waited for a commit, the commit waited for a silent host, and only that admission made it affordable to leave that host out.
- A change waited for a silent host with a current member, though a commit had just made that member's state stale.
- A rank's clock ran on while it waited in a call that a view change then failed, so it looked late at once.
- A rank that was admitted at the job's last commit never heard that the job had ended.

## What it costs

`python benchmarks/recovery.py` holds each figure against the limit that we set beforehand, which its first lines define. This is the worst of
three runs on a quiet machine with 32 cores, just after commit 986d673, in ms, with the limit in brackets. Every result and every state was right.

| scenario | gap after a kill | gap after a pause | gap of a heal | back in a commit |
|---|---|---|---|---|
| `heal`: 8 hosts, 4 sharded replicas | 566 (1,132) | 2,762 (3,132) | 481 (1,306) | 1,042 (2,082) |
| `heal-all`: nobody may be missing | | | | 630 (2,186) |
| `heal-many`: six of 125 hosts | 781 (1,253) | | 398 (1,260) | 1,106 (2,138) |
| `heal-large`: 1 GB of state, 800 ms on the wire | 574 (952) | | 1,282 (1,992) | 1,613 (2,478) |

No admission in `heal-many` aborted an iteration.

**The commit** of a healthy iteration of `shards` took 7.8, 7.9 and 9.7 ms, from the last vote to the slowest rank's update. That is at most 0.7% of the
iteration, against a limit of 1%. An earlier reading had been about 30 ms, and I did not find out what changed it. With one rank a host in place of
eight it takes 3 ms, and with one call an iteration in place of 80 it takes 4. So most of it is not the three hops, but work of 128 ranks on 32 cores that grows with the calls.

**Plain jobs** pass `crash`, `pause`, `partition` and `over-limit` with those files unchanged. In one run each on a busy machine, with steps 0.44 to 0.47 s apart, the
longest gaps in the first three were 0.82, 2.81 and 2.77 s. [Before](../measurements/speed.md#the-gap-that-a-fault-leaves), with steps 0.35 s apart, they were at most 0.84, 2.69 and 2.69 s.
So a fault adds about as much to a step as it did, but the runs are not like for like.

A host that exceeds `max_slowdown` used to follow the job, and saw its own speed by doing so. Now it moves nothing while it is out. It
returns when its estimate has faded, after a few seconds, and stays out for 10 s, 20 s and so on if it is still slow.

## What the state may hold

An array keeps the order of its axes in memory. Views of one buffer still share it, and so does a list or dict that occurs twice. Masked arrays, record arrays, `matrix`, `chararray`,
`Counter`, `OrderedDict`, and a `defaultdict` of numbers, strings, lists or dicts keep their types. Any other subclass arrives as the nearest of these or as its base class, so `load` must make it again.
A member of an enum of numbers or strings arrives as the newcomer's own member of that name, or as its value if there is not exactly one.
If a subclass is such an enum or overrides a method, the newcomer checks that by calling `save`, and raises `InvalidArgument` if it is gone.

`save` and `load` run on the program's own thread, while it enters a block. The state travels in pieces of 8 MiB, and each postpones the deadline for entering by the time that it took. A job whose ranks all leave `share_state` out moves no state.

## Beside torchft, on a busy machine

Four replicas of one process each train the same model of 105 MB, with Driftsum and with torchft 0.2.0 on Gloo. *Tight* is 3 s as Driftsum's
`patience`, and as torchft's timeouts. Each cell is the range of three runs, as recorded in commit 0e3eab1. **The four columns ran side by side on 32 cores at a load of about 150**,
so only large differences mean anything. `benchmarks/beside_torchft.py` repeats it.

| seconds | torchft | torchft, tight | Driftsum | Driftsum, tight |
|---|---|---|---|---|
| a healthy iteration | 2.1 to 2.7 | 2.1 to 4.9 | 1.1 to 1.8 | 1.1 to 2.5 |
| longest gap between commits after `kill -9` | 20.2 to 44.7 | 5.3 to 8.7 | 3.4 to 6.6 | 2.3 to 3.7 |
| from the replacement's first call to the library until it is in a commit | 2.8 to 13.9 | 6.5 to 11.0 | 1.1 to 4.8 | 1.4 to 2.7 |
| longest gap in a pause of 30 s | 32.2 to 34.5 | 5.9 to 9.5 | 11.8 to 14.6 | 4.6 to 9.1 |
| from waking until it is in a commit | 1.2 to 3.3 | 2.0 to 6.7 | 0.1 to 2.8 | 1.7 to 4.0 |

Driftsum sees a kill at once, whatever its settings, and torchft needs short timeouts to come close. With those, a pause costs both about the same.
torchft's gradients are summed after `backward()`, since its DDP wrapper ended the survivors with an assertion when a sum failed. That may cost it some
of a healthy iteration. [The journal](transactions.md#what-it-costs) has the figures for sharded jobs, from a quiet machine.

- An error after a fault, in the body or in `on_commit`, is dropped as usual, unless it made some of the replica's ranks skip calls in that library that others made. Then
  they raise, and the replica is restarted. It is also restarted if the others are over 30 s behind. A Gloo pipeline of over two stages is restarted after any such error, since its
  stages' counts of calls can't be compared. If every replica is restarted, the state is lost. NCCL doesn't count messages, so there a skipped receive is noticed only if its send
  blocks, and that code has never run.

The comparisons cost under 1% of the time, even of iterations with a batch of one row (`driftsum run -n 3 -- python benchmarks/comparing.py`).
