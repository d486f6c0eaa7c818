# Going round a slow path, and the frame that it lost

Figures are from the simulator, one run each.

## The rule

A path is slow if all its lanes take much longer than both ends' lanes usually do. Results then ride to that peer as a
duty on a mate's copy, which is free. Leaves that fall behind the other queues take two hops, which is not. Without this,
`slow-path` takes 2.1 times its floor.

## How much longer is "much"

| factor | `slow-path` (4 hosts) | `thousand` (125 hosts): its first step, which has no faults; detours in three steps |
|---|---|---|
| 3 | 1.20 to 1.24, and at times never noticed: 1.95 | 1.05; 2,160 |
| 2 | 1.13 | 1.34; 84,071 |

With few peers a lane holds several frames, and its window shrinks as it slows, so a path at a tenth shows as only two to
four times the delay. With 22 peers, some lane is always at twice the median; its detours load two more paths, which then
look slow too. I landed the factor of 2 on the strength of the small scenarios, and it was a mistake. It is now 2 below
eight peers and 3 above.

Also tried, and never committed: letting results ride on a mate's copy for any peer whose queue is long, with no verdict
on the path. It changed no scenario by more than 0.03.

## The lost frame

One simulated run of `thousand` hung in its tenth step, after ten million frames, with every queue empty and one leaf
missing. Tens of thousands of seeds with small buffers had never shown it.

Lanes to a host that is no neighbour are closed after ten idle seconds. A detour may pick any host with a good lane as
its relay, and taking one didn't count as use. So a frame could be written to such a lane in the very turn in which the
peer was forgotten, along with the record that the frame was in flight. If the frame then didn't arrive, nobody sent it
again; a replay of the run showed that very leaf being forgotten. No sum could be wrong, but the step never ended. Now every letter that leaves makes an answer due, and a peer that
owes one is kept. `links/tests.rs` has the case.

## Coming back over a dead path

At first only a step's letters took detours. I had reasoned that a fetch asks somebody else by itself. But a newcomer to a subgroup must
hear from that group's hosts, and each missed result was first asked of the same unreachable one. An independent check killed ranks behind
one dead path, and in 12 of 20 tries the job was not whole until the path was repaired. Those letters now name both ends, and go round a dead
path too. They don't go round a slow one, where they would compete with the step. `tests/test_dead_paths.py` has the case.

The same check then found a step that stalled with three dead paths at once. After a second, any host was allowed to relay, even one that had said
that it was cut off too, and the first in order of ids got the frame. Two such hosts handed it to and fro for good. With six of one host's seven
paths dead, four runs of four stalled. Such a relay is now the last resort, and four of four finish.
A beacon doesn't tell a slow path from a dead one, so if the only relay's path is slow as well, the old choice applies and the stall may remain.

## A trail instead of more rules

It did remain, wherever every neighbour of a host reports trouble with the destination. `crates/sim/tests/dead_paths.rs` has such cases, four of which fail at 3be353e. There
had been three rules against loops: a limit on hops with a rest after it, relays that take turns, and the last resort above. None
promised that a frame arrives.

Now a relayed message lists the hosts that have passed it on. It goes to none of them again, except back from a dead end, so it searches
depth first and arrives if any chain of paths exists. The limit and the rest are gone, and link reports only say which relay to try first. The list costs a byte or two a hop, on relayed messages only.

| simulated, 1 MB a step, 1 Gbit/s | before (3be353e): wait of steps 3 to 5, ms | with the trail |
|---|---|---|
| 6 hosts; host 0 is reached only by 5, and 5 only by 4 | never completes | 48 to 52 |
| 6 hosts in a chain | never completes | 43 to 44 |
| 8 hosts; host 0 is reached only by 7, and 7 only by 6 | 1,800 to 7,000 | 60 to 63 |
| 8 hosts; host 0 is reached only by 7, at a tenth of the speed | 121 to 134 | 143 to 147 |

The step in which the paths die waits 1.5 s, since unlikely relays are tried only once a path has been dead for a second. The last row, which I had expected to stall,
never did. Its two figures also differ by a new scheduler.

Two simpler designs fail on paper, and were not built. Never revisiting a host strands a frame at a dead end, and starting afresh from there can
alternate between two dead ends for ever. A distance-vector table would find shortest paths, but needs its own messages, and counts to infinity when a host is paused.
