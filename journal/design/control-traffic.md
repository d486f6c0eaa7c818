# Why did control traffic swamp a huge job, and what bounds it now?

At 16,384 real ranks the first step never ended. Three kinds of control traffic each grew with the delay that they caused. [safety.md](../../crates/protocol/SAFETY.md#what-it-costs) has today's budget, and
[sixteen-thousand-ranks.md](../measurements/sixteen-thousand-ranks.md) the real runs. Figures here are simulated, from one run each. Those marked \* are from the prototypes on 2e0c33d that this work began with.

## Showing it on one machine

`driftsum sim --packets-s 200 --hosts-a-machine 8` gives the hosts of a machine one queue. Seconds for a healthy step of 256 KiB:

| | 16 hosts: first step; fourth | 32 hosts |
|---|---|---|
| before \* | 21.6; 5.6 | `NoQuorum` at `timeout` |
| with no tail probes at all \* | | 34; 20 |
| with no roll calls at all \* | | 6.9; 0.78 |
| a limit on tail probes, one message a topic in flight, timers that stretch with the acks | 1.9; 1.5 | |
| and roll calls only about suspects, and arrivals to a few at a time | | 0.82; 0.77 |

The step's own packets take about 0.75 s. A host's crash at 32 hosts took 31 to 38 s until floods and proposers stretched too \*, and takes 4.9 s now.

## What was chosen

The roll and its rules stay, since [conviction on one host's timer failed before](silence-in-rounds.md). Only when rounds run, and how they travel, has changed.

| option | why not, or why |
|---|---|
| no roll call while frames arrive \* | A silent host cost 0.9 s more, and a late rank still brought 638 messages a host, against 834. |
| rolls up and down a tree | It needs timeouts and repair just when hosts fail. |
| **probe two neighbours, and gossip at a fixed rate once an ack is overdue** | 144 messages for that late rank \*, where a plain step has 92. |

Changes to the prototype:

- A job of up to nine hosts probes all neighbours. With two watchers, a silent host beside a late rank would have been noticed a quarter of `patience` later than before.
- Gossip doesn't wait for its forerunner's ack on a dead path, where that may be stuck on a dead NIC while another has recovered.
- Arrivals have one budget for all groups.
- The allowance for an ack, and the length of a round, grow with the job. [Only real machines showed the need](../measurements/sixteen-thousand-ranks.md).

## Formations

They had never run at hundreds of hosts. 512 hosts at 250 packets a second, with three seeds that share one machine:

| | formed after | packets of the busiest seed |
|---|---|---|
| before | 4.4 s | 34,857 |
| seeds are probed less often in a large job; one roster or plan in flight; a plan's author is asked only when it is overdue | 4.3 s | 21,924 |
| a request to link trees is passed on once, and detours wait for late acks | 3.2 s | 13,941 |

**My first guess, too many probes, was wrong.** A count by kind showed `Link` growing from 1,600 to 16,700 in half a second. After one second of delay, a message also goes by a detour, and each hop passed on both copies.

Holding the next probe back after a slow answer changed nothing (8,292 packets against 8,246, at 256 hosts with one seed), and was dropped. A crowded seed now waits to be greeted, which spares it a dial for each host.

At 1,000 packets a second, 2,048 hosts form in 0.30 s with the host list. With three seeds they take 0.72 s, and the busiest seed handles 16,778 packets, against 73,105 \*.

When a host died, all its neighbours probed the seeds for its replacement. Now the four nearest on either side do.

## The protocol's own processor time

A prototype had found that each turn of the loop counted every rank, for the quorum. With that mended, `tests/frame_time.rs` still showed a ratio of 5.3 between 16,384 ranks and 128.
The estimates of NICs and paths looked at all lanes of all 94 neighbours, several times for each NIC, though a sharded host sums with 7.

| | a frame at 16,384 ranks, over one at 128 |
|---|---|
| no count of ranks, and a timer for each peer (4 NICs) | 5.27 |
| idle peers are skipped in each pass (2 NICs) | 1.46 to 1.48 |
| they are sorted out once for each update (2 NICs) | 1.27 |

The test runs one set of 8 hosts in a job of 16 and of 2,048, whose other hosts are idle. With all at work, one thread would mostly measure its cache misses. It counts the thread's own time, and takes the median ratio of neighbouring samples.
It doesn't cover one group of all hosts, where each update does look at 94 peers.

## Still without a budget

- Each spare is announced to the whole job three times in two seconds. A hundred spares would cost a host about 300 messages a second.
- A relay's search has no limit of its own. Each hop first waits for a dead path, and all stop once the roll shows that nobody reaches the host. `a_frozen_host_leaves_no_backlog_behind` guards that at 128 hosts.
- D is a median. If only a few machines are overloaded, the rest keep sending them the full budget.
