# How does a job start with the hosts that are there, grow and shrink?

It is launched at its largest size. A first run may lack the replicas that `max_missing` covers, by the same rule as a run that goes on from a state (`Shortfall` in `start/planner.rs`). A host that comes later joins as a replacement does.

## Why the hostfile can't get longer
`world_size` and the layout fix the rank numbers, the order of the sum, the quorums and every process group that a script has made. A script would have to build all of that again, which a restart from a checkpoint does already. A longer hostfile is refused, and the message says to launch at the largest size.

## Why a half needs the operator
Two halves with `max_missing` of a half could each commit, and neither can tell a cut from the other's death. So the [count of absent hosts](formations.md) applies to a first run too. `driftsum evict` supplies the fact that no host can observe.
Letting the half with host 0 win would be safe at the start, but the hosts can't know that it is the start: they may all have just booted.

## Calls during set-up
`DistributedDataParallel` broadcasts as it is built, outside any iteration, so it needs every rank. A run that began short and ended before its first commit is taken for such a program. The next waits for all hosts, and starts all ranks again.

## The price
If all other hosts boot at once while the only one that still has the state is cut off for `--host-timeout`, the job begins again from its checkpoint. That was so with a spare, and is now so with `max_missing` too.
