# Where the time goes, on separate machines

The main job is one sum of 280 MB a rank, with 8 ranks a host. As *one group*, all ranks sum one array. *Sharded*, it has 8 replicas and transactions, and each rank sums 80 buckets with its 7 counterparts.
*Moving* is 5% of the NICs at a tenth, and 5% of the ranks late by up to 2 s. Ranks are native, use shared arrays, and check every element. Nothing touches a disk.

The machines are virtual. Each has four shaped rails over one tunnelled network, and the tunnel runs on the machine's own cores. A machine loses 15% of its processor time to its neighbours on average, and the worst 60 to 70%.
Speeds vary between runs, and processors by up to a factor of 2. So these are harsh hosts on slow links, which show what breaks.

**The floor** takes the rails' rates and the ranks' calls. **The limit** is the floor, or the time that the slowest host needs for its own bytes at its bare TCP rate, if that is longer.

## 22c44a5d at full size

512 machines could not be had, so 496 of 3 cores and 12 GB ran 3,968 ranks. Each row is one step of one run, and no sum was wrong.
Bare TCP at 1 Gbit/s moved 0.78 Gbit/s on the median host and 0.39 on the slowest, and 48 hosts gave no figure. The slowest needs 46 s for its 2.24 GB, so that is the sharded limit.

Times are seconds from the last call until half of the hosts, 90% and the last had got there. Shares are of the time until 90% had received all, by the kernel's counters.

| step | wait | floor | has sent all | has received all | has committed | processors: agent, ranks, kernel, stolen | NICs busy | bytes over ideal |
|---|---|---|---|---|---|---|---|---|
| sharded, healthy | 75.6 | 31.1 | 39, 50, 74 | 39, 50, 75 | 75.0, 75.0, 75.6 | 10, 2, 26, 14% | 63% | 1.02 |
| sharded, moving (a) | 57.6 | 32.5 | 36, 43, 55 | 36, 43, 56 | 57.3, 57.4, 57.6 | 13, 2, 29, 15% | 72% | 1.06 |
| its next step (a) | 101.9 | 33.0 | 40, 51, 98 | 39, 51, 100 | 101.4, 101.4, 101.9 | 10, 2, 25, 15% | 60% | 1.04 |
| one group, at 0.5 Gbit/s | `OutOfMemory` | | | | | | | |
| its first step (a) | 130; in another run, over 160 | 6.5 | 117, 119, 128 | 118, 119, 126 | 129, 129, 130 | 7, 3, 12, 12% | 22% | 3.13 |
| its third step, healthy (a) | 20.1 | 8.7 | 17.4, 19.3, 19.7 | 17.7, 17.9, 18.7 | 19.9, 20.0, 20.1 | 8, 1, 18, 14% | 52% | 1.05 |
| 192 hosts of 2 cores, first step (a) | 95 | 5.5 | 88, 88, 93 | 88, 88, 92 | 94, 94, 95 | 15, 5, 29, 13% | 56% | 5.74 |
| the same with no survey of sites (a) | 27 | 8.7 | 23, 24, 24 | 23, 23, 27 | 27, 27, 27 | 7, 10, 22, 10% | 40% | 1.07 |
| four moving steps of that run (a) | 19.5 to 20.1 | 8.1 | 18.4, 18.8, 19.0 | 18.5, 18.6, 18.8 | 19.3, 19.3, 19.5 | 10, 2, 24, 16% | 44% | 1.05 |

(a) With the reservations of memory switched off. That version's agent kept no record of what it waited for.

A sum of 4 KiB took a median of 0.27 s in one group, and 4.4 s at worst in 11 steps. Sharded and with the vote, it took 0.67 s, and 3.2 s at worst.

Why the last were last:

1. **False borders between sites.** While ranks first touched their memory, 19 of 192 hosts took a neighbour for another site, and then took that back. Each new view began the step again.
2. **Rows of one or two hosts.** Such a host owns every slice. 29 of 496 asked for 13 to 44 GB, and with that check off some agents were busy for minutes.
3. **A verdict that stuck.** One host called three healthy NICs slow, and sent on the fourth alone for 170 s.
4. **Starved hosts.** Sets of 8 with no starved host ended in 34 to 44 s, and the others in up to 103. The worst host sent 5.1 GB, where 2.24 would do.

We had expected the lab's 1.15 floors. The lab and the simulator both took a host for steady.

## After the budget, the steady rows and the record

The questions, each written before its run:

1. Does `testing/fleet` wire its rails and form a job on separate machines? Four machines said yes.
2. With rows that need lasting evidence, and memory as a budget, do both shapes of the main job run on hosts of 8 GB, and how far from the limit?
   What do the hosts wait for, by the agents' own records? 96 machines have several rows and 12 sets, so they give a first answer beside 22c44a5d. 192 showed every fault of one group before, and give the table.

**This is not the full size,** which we keep for the new transport. These are 1,536 ranks on 192 machines of 2 cores and 8 GB, at abe69008, with [the fleet's commands](../../testing/fleet/README.md#where-the-time-goes).
Each shape ran once. No sum was wrong, and a job took at most 5.2 GB of a machine: 4.5 for inputs and undo copies, and up to 0.43 for the agent's heap.

| bare TCP, Mbit/s each way | the rails | the median host | the slowest tenth | the slowest |
|---|---|---|---|---|
| before one group | 500 | 497 | 487 | 255 |
| before the sharded job | 1,000 | 961 | 902 | 543 |

| step | wait | floor | limit | limits | has sent all | has received all | has committed | bytes over ideal |
|---|---|---|---|---|---|---|---|---|
| one group, first | 15.1 | 5.8 | 8.8 | **1.72** | 14.7, 14.8, 15.0 | 14.8, 14.8, 15.0 | 15.0, 15.1, 15.1 | 1.06 |
| healthy | 9.7 | 8.7 | 8.8 | 1.10 | 9.4, 9.4, 9.6 | 9.4, 9.4, 9.6 | 9.6, 9.6, 9.7 | 1.01 |
| moving | 9.5 | 8.2 | 8.8 | 1.08 | 8.9, 9.0, 9.4 | 8.9, 9.0, 9.4 | 9.4, 9.5, 9.5 | 1.03 |
| moving | 11.0 | 8.2 | 8.8 | 1.25 | 10.4, 10.7, 10.8 | 10.5, 10.5, 10.9 | 10.9, 10.9, 11.0 | 1.03 |
| moving | 9.9 | 8.2 | 8.8 | 1.13 | 9.5, 9.5, 9.8 | 9.5, 9.5, 9.8 | 9.8, 9.8, 9.9 | 1.03 |
| moving | 9.2 | 8.2 | 8.8 | 1.05 | 8.4, 8.7, 9.1 | 8.4, 8.4, 9.1 | 9.2, 9.2, 9.2 | 1.03 |
| sharded, first | 41.0 | 24.5 | 33.0 | 1.24 | 33.3, 38.0, 40.9 | 33.3, 36.8, 40.9 | 40.9, 40.9, 41.0 | 1.03 |
| moving | 47.2 | 34.2 | 34.2 | **1.38** | 38.8, 45.1, 47.0 | 38.4, 44.1, 47.0 | 47.1, 47.1, 47.2 | 1.03 |

Until 90% had received all, in per cent. The last seven columns are the agents' own records.

| step | processors: agent, ranks, kernel, stolen | NICs busy | sending or receiving | computing | waiting for a processor | stolen | for a peer | for a rank | for the commit |
|---|---|---|---|---|---|---|---|---|---|
| one group, first | 9, 20, 25, 6 | 52 | 29 | 20 | 9 | 1 | 35 | 5 | 1 |
| healthy | 13, 2, 38, 8 | 93 | 53 | 25 | 13 | 2 | 6 | 0 | 1 |
| the best moving step | 13, 2, 37, 8 | 87 | 53 | 24 | 13 | 2 | 6 | 1 | 1 |
| the worst moving step | 11, 2, 32, 7 | 73 | 37 | 22 | 10 | 2 | 28 | 1 | 1 |
| sharded, first | 13, 7, 41, 10 | 74 | 47 | 23 | 17 | 4 | 1 | 0 | 8 |
| moving | 13, 1, 40, 7 | 70 | 44 | 24 | 17 | 2 | 0 | 0 | 12 |

### Why the last were last

- **One group: a starved host.** In every step but the first, the last host to receive had lost 51 to 71% of its processor time. In each moving step, it was also the one that the others' records named most.
- **The first step: the ranks.** They use 20% of the processors there, and 2% later, while the agents wait for peers. We infer the first touch of each rank's undo copy, since page faults are dear on these machines.
- **Sharded: the slowest set.** Sets of 8 hosts are independent until the vote, so the early ones wait for the commit. In the first step the last host had 46% stolen.
  In the moving step the last two had under 10% stolen, and spent half of their time sending with their NICs 48 and 65% busy. We did not trace that.

### The run on 96 machines, which was worse

It ran b2afac08, on machines that lost 14% of their time where the 192 lost 8%.

| | waits | floors | limits |
|---|---|---|---|
| one group: first; healthy; four moving | 18.0; 11.0; 9.2 to 9.6 | 4.0; 1.27; 1.27 to 1.33 | **2.57**; 1.27; 1.27 to 1.33 |
| the same on 22c44a5d | `OutOfMemory` | | |
| sharded: first; two moving | 44.2; 63.5 and 69.5 | 1.8; 1.9 and 2.0 | 1.10; **1.58 and 1.73** |
| sharded with 32 buckets: first; healthy; moving | 20.9; 20.7; 19.6 | 2.0; 1.7; 1.6 | 1.02; 1.01; 0.96 |
| the same on 22c44a5d, just before | 21.4; 34.4; 23.1 | 2.3; 2.8; 1.9 | 1.30; 2.08; 1.40 |

In the step of 69.5 s, the twelve sets ended after 42 to 69 s. The last set's worst host had 50% stolen. It sent and received 2.3 GB, where its least is 2.24, so **it had passed on all that it could.**
But it moved only 270 Mbit/s, with its processors 34% busy. Shedding duties has no more to give there. What is left is to keep its NICs busy through its pauses, and to spend less on each byte.

**The limit is itself noisy, so read the floors too.** It rests on a few seconds of bare TCP, and which host is starved changes within a minute. That same host had moved 953 Mbit/s before the job.
Two measurements a minute apart gave limits of 16.5 and 20.5 s for one job, and one step beat its limit. The next table should measure bare TCP between the steps.

### Small sums, and faults

| | |
|---|---|
| 4 KiB with the vote, 96 machines, 30 steps: the median; the slowest | 0.178 s; 0.297 s |
| a bare tree of messages, 30 rounds | 0.055 s; 0.153 s |
| 192 machines, 5 MB a rank, 6 s of computing: from one commit to the next | 7.1 to 7.7 s |
| the same when a host freezes 3.7 s before the sums | 7.3 s, and only its own replica's attempt is aborted |
| the same when a host crashes in the sums | 13.9 s, since all compute again |

A small step takes 3.2 bare trees. Its hosts wait for the commit for 40 to 64% of the time, which is the case for sending that over one tree.

### What went wrong

The first run on 96 machines never formed. A quicker host's first packet made a neighbour's entry on two machines before the tool did, and the tool took that for an error. Four machines had not shown it.

### What to do next

1. Sharded jobs on starved hosts: windows that cover a pause, and a lower cost for a byte.
2. The first step: touch the undo copies before the first call needs them.
3. The commit of small steps, over one tree.
4. A crash in the sums: repeat the sums, and not the computing.

## With the table of ways

The questions, each written before its run:

1. The new transport has run on at most 16 real hosts, and loses a little on the lab's steady ones. Does it win or lose on separate machines, of which some are starved, and does anything break with more peers?
   128 machines have 11 rows and 16 sets. Old and new take turns there, since speeds vary between runs.
2. It lost, since starved hosts received too much. Do the rules for silent peers and for a starved host's inward speed mend that? 96 machines have enough starved ones.
3. Waits were then level, but more bytes were sent and some were dropped. Does that end if a host's inward speed is no longer tied to its outward speed, or with half as much in flight for pauses?
4. At full size, how far from the limit are both shapes now, and does the new transport hold there, with 44 neighbours and up to 495 peers a host? What do a crash and a freeze cost?
   Only the full size has the worst of 500 hosts. It gets 3 cores a machine, as 22c44a5d had.
