# Restructuring the protocol

An audit found three obstacles for a newcomer. The code had private words for ordinary ideas. `Node` was one object spread over eight files,
all of which reached into the same maps. And the modules formed one import cycle, because `wire` imported the machines whose messages it carries.

| | before (f984caa) | after (4f9a550) |
|---|---|---|
| files with an `impl Node` | 8 | 1 |
| lines in those files | 1,625 | 575 |
| fields of `Node` | 17 | 11: seven machines, the configuration, the memory, an exit timer and the outputs |
| import cycles between top-level modules | one large one | none, and `tests/layers.rs` keeps it so |
| protocol files with logic on the way from a call to its commit | 28 | 22 |
| of those, files that decide when a step opens, commits and is answered | 10 | 7 |

The way is shorter, but not by much, and the client's and the agent's files on it are unchanged. Most of what remains is distinct ideas: a plan,
a scheduler, a congestion window. The larger gain is that a step's life now reads from top to bottom in `collective/mod.rs`.
[The tour](../../docs/internals/tour.md) follows it.

The files that were counted, before: `node/{mod,ranks,steps,early,answers}`, `seat`, `ledger`, `commit`, `acks`, `team`; `transfer/{mod,set,grain,plan,routes,row,result,gather,fan_out,duties,shed,scheduler}`,
`links/{mod,pump,peer,lane,window}`, `wire`.

After: `node/mod`, `ranks/{mod,rank}`, `collective/{mod,commit_log,commit,group_view}`; `collective/call`, `collective/transfer/{mod,table,slice_size,plan,result,reduce,rebalance,scheduler}`,
`transport/{mod,transmit,peer,lane,window}`, `wire/mod`.

## Splitting the state

Steps and ranks were the knot. A step reads the ranks' calls, and a commit answers them, which lets the next step start.

| option | outcome |
|---|---|
| Keep `Node`, and merge its files. | Fewer files, and still one object. |
| Give the steps a mutable reference to the ranks, and the ranks one to the steps. | The cycle only moves. |
| Copy each call into the steps. | Two owners of one input, to be kept in step through every view change. |
| Steps read calls through a trait, and report commits as events. | Chosen. The ranks own their calls, and the node routes the events. |

Events come out later than the direct calls did, at the end of an input. That is safe because a call is found by its step's number, so an answered call
that is still queued is never taken for another.

The machines are not all as pure as `Commit`. The steps queue messages on the transport directly, since a frame's way should not gain a queue.
The straggler detector reads four machines through shared references, and changes only itself.

## Breaking the cycles

Plain data moved down: acks, slice sizes and status reports into `wire`, bit sets into `types`, and `Replicas` into `view`. One arrow points the
unusual way: `wire` imports `membership`. Membership's messages are its own mergeable state (`Round`, `Paxos`), whose fields are private for safety's sake.
Moving them down would have opened those fields, and carrying them as opaque bytes would have changed the wire. So `membership` sits below `wire`,
and imports neither it nor the transport. Inside `transport/` and `collective/transfer/`, several files still share one `impl`.

## Names

A step that ends in an error for all was *void*. It is now *skipped*, as the error messages always said, since *aborted* belongs to iterations.
The golden samples of the wire are derived from field names, so the rename raised the wire's version, though no encoding changed.

## How we know that nothing changed

The simulator is deterministic, so its totals are a fingerprint of behaviour. They were the same before the rename, after it, and after the split:

| `driftsum sim --seeds` | steps | views | events |
|---|---|---|---|
| `0..500` | 24,249 | 1,432 | 12,799,725 |
| `1000000000..1000000300` | 56,771 | 1,649 | 7,942,525 |
| `9000000000..9000000300` | 38,863 | 1,084 | 9,245,603 |
| `10000000000..10000000200` | 27,077 | 684 | 7,862,372 |

One order did change on purpose: notices to ranks now leave before a seed probe or a hang-up of the same turn. None of these totals shows it.
Processor time was not measured again.

Twelve mutations were ported by hand. Running the 17 that touch the moved code showed that `step-out-for-an-old-slowness` was no longer caught, and that two others
were caught only by a search. We did not bisect this. The mutations had not been run since the congestion controller changed, which is the likely cause.

Our first guess was that a run now ends too soon for a host to step out a second time, but a longer run caught nothing. In that regression case a host now
hardly ever steps out in the first place (0 of 30 seeds). A new case with a tighter `max_slowdown` and a longer fault catches the mutation in 5 of 20 seeds.
`undo-notice-purge` hung on one seed in thousands, and now has a test that drives a node directly.
