# A lab for groups, transactions and other networks

The lab knew one group of all ranks, on one flat network. Its figures therefore fitted that network, and said nothing about a
sharded job. These are the decisions that were made in widening it.

## The floor with groups and racks

The old floor let all groups use all hosts' NICs. In `shards` a group lies on half of the hosts, so a late rank in one half was
credited with the other half's idle NICs. Any set of hosts gives a valid bound, if only the groups within it are counted. Trying
all sets is too dear, so the lab tries each group's own hosts, and all hosts together.

Racks needed no new formula. A rack is a host whose last rank is its last host's, and whose NICs are its uplinks.

## Keeping the lab's own work out of the timed waits

A rank checks and fills its buffers after the others have returned. It used to poll for that 40 times in each compute, and the
delay of a poll also spread the next step's calls. Now the lab wakes it through its socket.

We also tried letting it wait for up to four compute times, and not half of one. An independent review refused that, rightly: fast
hosts would seldom be a step ahead of a faulted one, and calls that come together have a higher floor, which flatters the ratio.

## A reference that is not slower than it should be

`--library tcp` first cost 1.05 processor-seconds a GB, where a prototype in C cost 0.8 in the same minute.

| guess | outcome |
|---|---|
| the shapers, which `open-4` had at 400 Gbit/s | Right in part. They cost the prototype 10 to 35% of its speed, and raised its retransmissions from about 300 to 10,000, by reordering. Such scenarios now get none. |
| `poll` in place of `epoll`, and copies that were not aligned | Wrong: it still cost 30 to 50% more than the prototype. |
| BBR's pacing | Right. The profile showed timers. We chose CUBIC after connecting, and the pacing that BBR had asked for stayed on. Choosing it before brought the cost to 0.62 to 0.67, against 0.52 to 0.66. |

All of that was measured on a busy machine, where the speeds were 0.84 to 1.06 of the prototype's.

## A veth is not a wire

A packet keeps its socket while it crosses veths and bridges, so TCP small queues hold the sender back from the *switch's*
queue. One CUBIC flow that ran for 5 s into a queue of 20 ms lost nothing. Through the taps that `rtt_ms` uses, it lost 7 packets,
as it would on a wire. So every scenario about queues or sharing has a small `rtt_ms`. The price is processor time: bare TCP
costs about five times as much through taps, so those scenarios need a quiet machine.

Another job sends from a machine of its own, into one of our hosts. Had it sent from that host, the host's kernel would have shared
the NIC between the two jobs, and no congestion controller would have been tested.

## Checking a transactional job

We considered a checker of its own, which would follow epochs and attempts. But the promises speak of committed iterations, and
those can be recorded as the steps of a plain job, whose checker we already trust. Each attempt draws new data, so a sum with
bytes from an aborted one is simply wrong. What is new is one comparison: the checker folds the checked results of each shard in
order, and every rank's state must equal that after every commit. Comparing replicas with each other would have missed an
iteration that all of them applied twice. The provisional results of aborted attempts go unchecked here, and are left to the simulator.

## What the first runs showed

Mean wait over floor, one short run each, on a busy machine, just after frames came to be queued by peer.

| | Driftsum | simulated | Gloo |
|---|---|---|---|
| `racks-4` | 4.8 | 3.3 | 1.10 |
| `racks-slow-uplink` | 5.0 | 3.7 | 5.7 |
| `other-job`: our share of the NIC | 0.17 | 0.22 | 0.16 |

An exchange between all pairs of hosts is the wrong shape for racks, and a lane that keeps queues short loses to a flow that fills them.
