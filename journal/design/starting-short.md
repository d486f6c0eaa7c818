# How does a job start with the hosts that are there, grow and shrink?

It is launched at its largest size. A first run may lack the replicas that `max_missing` covers, by the same rule as a run that goes on from a state (`Shortfall` in `start/planner.rs`). A host that comes later joins as a replacement does.

## Why the hostfile can't get longer
`world_size` and the layout fix the rank numbers, the order of the sum, the quorums and every process group that a script has made. A script would have to build all of that again, which a restart from a checkpoint does already. A longer hostfile is refused, and the message says to launch at the largest size.

## Why a half needs the operator
Two halves with `max_missing` of a half could each commit, and neither can tell a cut from the other's death. So the [count of absent hosts](formations.md) applies to a first run too. `driftsum evict` supplies the fact that no host can observe.
Letting the half with host 0 win would be safe at the start, but the hosts can't know that it is the start: they may all have just booted.

## Calls during set-up
`DistributedDataParallel` broadcasts as it is built, outside any iteration, so it needs every rank. A run that began short and ended before its first commit is taken for such a program. The next waits for all hosts, and starts all ranks again.

## How do hosts know that it is the start?
If all other hosts boot at once while the only one that still has the state is cut off, they can't tell that from a first start.

| evidence | verdict |
|---|---|
| No note on any disk says that the job has begun | Built first, and wrong: new pods have no notes, and began again without the holder. Deleted |
| The note, found under any Slurm job's id | Built. It mends one way of missing the note, and not new pods |
| Kubernetes' count of an index's failures is 0 | Not built. No cluster was at hand to show that it counts every replaced pod |
| A record in the folder of checkpoints that no run is open | Not built. It needs a write before the first commit, and does nothing for a job with no folder |
| **The launch's name or token was made for this very start**, by `--via` or a Slurm step | Built. It needs no disk |
| **The operator's word**: `--new`, `driftsum evict`, or `--give-up-after` | Built: any other job waits as a stalled one does |

The price is that a job which is named by hand no longer starts short after `--host-timeout`, even if only a spare is absent.
The first draft had no `--new`. The Slurm recipe, which draws a token but keeps its name for a requeue, then waited five minutes for a dead node with a spare idle, and a test of just that failed.

One host that remembered the job going back used to be enough to begin at once. But it may have been absent from the next run. Now it takes too many hosts to have been absent together.
