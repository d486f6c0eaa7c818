# When may an attempt go on in the next view?

**The problem.** Any loss aborted the attempt, and an aborted body runs on to its next call or its end. So a fault cost every replica a whole iteration, though most of that is computing which the lost replica had no part in.

**The decision.** A view that only loses replicas carries the attempt over, if every rank that stays has seen just what it would have seen in the new view. [safety.md](../../crates/protocol/SAFETY.md#why-iterations-are-safe) has the rule and the argument.

| gap between commits, in ms; three alternating runs on 32 quiet cores | 2e0c33d | now |
|---|---|---|
| `heal-long`: usual | 2,115 to 2,128 | 2,087 to 2,093 |
| a rank is killed while all compute | 4,103 to 4,109 | 2,100 to 2,104 |
| a host is | 4,091 to 4,097 | 2,087 to 2,093 |
| `heal-large`: a host is killed 5 ms into a sum; usual 230 | 524 to 620 | 310 to 314 |

## Choices

None of the losing options was built, so their figures are arithmetic.

- **A script that reads its members.** It may divide by their number, or choose its batch by them. We can't know, so reading ties the attempt to them, and the answer never changes. A first reading after the loss gives the new members.
  With another library inside a replica, mates that read at different moments could make different calls there. So such ranks always get the members that they entered with, and the attempt is aborted if those are stale.
- **The agent decides, and not the rank.** A rank reads its notices only in a call. Had it decided, every attempt that can't go on would have needed a second view change. Now that happens only if the reason arises after the wedge.
  The price is one local message in each iteration of `Replica`, and one if the body reads its members.
- **Provisional steps have no cut.** Cuts would put every group into every message of a view change: about 1 MB at 16,384 sharded ranks. Aborting whenever some host holds an unreleased result would be simplest, but under FSDP that is nearly always.
  So a host keeps such a result, acknowledges it again, and also repeats its step.
- **Buckets that were delivered are not summed again.** `Replica` would need a copy of all gradients in every healthy iteration: about 30 ms of 6 s, or 0.5%. With a loss every 18 minutes it would save 4 s each time, or 0.4%.
  So where sums overlap with backward, only a loss in forward or under `no_sync` is free.

## What went wrong on the way

- `it.missing` gave the old members if it was first read after the block. The client now fixes them at the commit. The simulator reads them after every commit.
- The model misses four of the five mutations that were written for it: its body votes as soon as it has its one sum, and its sums have no step numbers. The simulator catches three of those.
  The fourth forgets an abort that comes too late for the view change. A short search of seeds didn't catch it, so that rule has no mutation yet.
- The simulator's new check blamed ranks of the lost replica for what they had been told. They are in no commit.
- About 40 existing tests lose a rank before anybody depends on it, and so now take the new path. Three of them were about aborts, and now read the members or make a barrier first.

## What is left

- DDP's broadcast of buffers comes before forward, and ties every attempt of a model with buffers. It holds among fewer replicas too, if all ranks can agree on its root without reading the members.
- An attempt in which state moves is never carried over, nor one whose job must wait for a replacement.
- `Replica.record` doesn't say that its first calls hold among fewer.
