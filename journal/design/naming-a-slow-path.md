# Naming a slow path by the kernel's busy time

This replaces the rule for paths in [telling-the-operator](telling-the-operator.md). Figures are from `slow-path` in the lab, on a shared machine of 32 cores at a load of 40 to 100.

## The problem

A path was slow if it carried under half of what the host's others did, and queued half as long again, in three quarters of the samples of six windows in a row.
Both figures came from the round trips of frames. Waits for a processor add to all of those, so [a busy host missed a path at a tenth](../bugs/open/a-busy-host-misses-a-slow-path.md).
No lower bar would do: the healthy path between the slow one's two relays crosses two full queues, and looks nearly as bad.

## What the kernel knows

We logged `TCP_INFO` every 10 ms. Each cell is a path's figure over that of its host's median path, as the median over spans of 0.3 to 0.5 s.
The round trips are from a second set of runs, in which "one core" held the agents too.

| how much worse | slow path | the same, ranks on one core | between the relays, at 100 Mbit/s | other paths, worst span |
|---|---|---|---|---|
| round trips: queue | 1.6 | 1.3 | 1.2 | 1.6 |
| round trips: rate | 2.8 | 1.6 | 1.5 | 3.9 |
| TCP's smoothed RTT | 3.6 | 2.3 | 1.8 | 1.2 |
| unacknowledged bytes over the rate | 4.7 | 3.3 | 2.1 | 3.0 |
| **bytes over the busy time** | 4.3 | 3.0 | 2.0 | 1.5 |

TCP's delivery rate was of no use. It shows the bursts that a token bucket lets through: 2 Gbit/s on a path of 0.1.

**We had expected that no wait could spoil the kernel's figures. That was wrong.** Healthy paths were busy for a third of the time, though most samples found their sockets empty.
With the whole lab at `nice 19`, their busy time rose to nearly that of the slow path. The likely cause is that Linux delays an ack until the receiver reads.
So the busy time can't replace the queue, or it would blame each path to a starved host. Timestamps on arriving packets would be exact. They were not tried, since they cost something on every read.

## The rule

- A path's rate is the higher of the two estimates, since a wait can only lower either. The bar is 2.5 by the kernel, and 2 where it can't tell, as under RDMA.
- The queue is smoothed, and multiplied by how much busier the kernel is on this path than on the others, but by at most a third more.
- A window that isn't suspect cancels two that were, and no longer all.
- A path recovers in 1 s if it has sped up. If it only looks well because the others have slowed down, that takes 10 s.

| replayed on the same samples: named after | old rule | only smoothed | with the kernel |
|---|---|---|---|
| all cores, load 80 | never | 3.6 s | 1.7 s |
| three cores | never | 2.9 s | 2.4 s |
| one core, two runs | never | never | 2.6 and 6.6 s |
| 100 Mbit/s: all cores; one core | 1.6; 5.4 s | 1.6; 1.6 s | 1.9; 1.7 s |
| 10 Gbit/s, on the busy machine, 7 s | never | never | never; 3.1 s with a bar of 2 |

A bar of 2 was not taken, since the path between the relays reaches it.
The first version named ten paths to a slow host in `slow-host`. So the kernel counts for no queue if the far host's usual one is half as long again as ours.

No healthy path was then named in one run each of `slow-host` (at a tenth and at 30%), `racks-slow-uplink`, `sites-narrow`, `groups`, `other-job`, `rail-slow`, `small` and `mixed-sizes`.
Nor was one in replays of `sites-2`, `racks-2`, `uneven-ranks`, `unequal-nics`, and four healthy runs in which one or two hosts were held to one core.

The simulator's TCP reports no busy time, so only unit tests and the lab cover that part. Asking costs a system call for each connection in use, every 150 ms.

## Which end logs

Once, `driftsum status` named the path and the log was empty. Each end judges by itself, status lists what either has found, and only the lower end logged.
We have no samples of that run, but the ends' verdicts came up to 1.2 s apart in the replays of the old rule. The higher end now tells the lower one.
Logging at both ends would have needed no message, but the manual promises one line for each change. A flag in every link report would have changed every simulated seed.

## How often the tests passed

At loads of 30 to 100, all 161 tests of `tests/operator` passed twice before these changes. Afterwards none of these runs failed:

| test | runs |
|---|---|
| each of the two of a slow path; the lossy and mildly slow NICs; a step's report | 7 each |
| a healthy job; a slow NIC | 9 each |
| moving stragglers, both forms together | 15 |
| a dead path; a stopped host | 4 each |
| all others, except `test_a_lack_of_processors_is_not_blamed_on_links` | 1 or 2 |

So few runs can't rule out a failure in one of twenty. One series is left out, in which no rank could start: we had updated the Python package under an older extension module.
The agent now leaves its starter's processors, so that last test starves only the ranks.

To repeat: `./x python tests/operator/test_status.py`, and `DRIFTSUM_AGENT_BINDING=keep taskset -c 0 driftsum lab scenarios/slow-path.toml --logs FOLDER`.
