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

### At full size

3,968 ranks ran on 496 machines of 3 cores and 12 GB, since 512 can't be had. *Lanes* is 57d55ba2, with the old transport. *Ways* is 759ccd02, of [the new one](../design/ways.md), which was not yet on the main branch.
Each row is one step, each shape ran once with each transport, in turn, and **no sum was wrong.** A job took at most 5.4 GB of a machine, of which the agent's heap had up to 0.6.

| bare TCP just before, Mbit/s each way | the rails | the median host | the slowest tenth | the slowest | the limit that gives, s |
|---|---|---|---|---|---|
| one group: lanes; ways | 500 | 472; 485 | 408; 453 | 205; 184 | 10.9; 12.2 |
| sharded: lanes; ways | 1,000 | 949; 944 | 747; 698 | 363; 221 | 49.4; 81.2 |

The slowest of 496 samples of 6 s is a kind limit: a host is seldom that starved for a whole step. So all rows below use the stricter of each pair, and some steps still beat it. Read the floors too.

| step | wait | floor | floors | limits | has sent all | has received all | has committed | bytes over ideal |
|---|---|---|---|---|---|---|---|---|
| **lanes,** one group, first | 14.9 | 4.5 | 3.33 | 1.36 | 14.2, 14.5, 14.7 | 14.5, 14.6, 14.7 | 14.7, 14.8, 14.9 | 1.09 |
| healthy | 12.5 | 8.6 | 1.45 | 1.14 | 11.7, 11.8, 12.3 | 11.7, 11.8, 12.3 | 12.2, 12.2, 12.5 | 1.04 |
| moving | 12.1 | 8.2 | 1.49 | 1.11 | 10.7, 11.0, 12.0 | 11.0, 11.0, 12.0 | 12.1, 12.1, 12.1 | 1.05 |
| moving | 11.6 | 8.2 | 1.42 | 1.06 | 10.9, 11.0, 11.4 | 11.0, 11.0, 11.4 | 11.5, 11.5, 11.6 | 1.05 |
| moving | 10.9 | 8.2 | 1.34 | 1.00 | 10.5, 10.6, 10.7 | 10.6, 10.6, 10.7 | 10.8, 10.8, 10.9 | 1.05 |
| sharded, first | 67.8 | 27.9 | 2.43 | **1.37** | 40.8, 56.7, 67.5 | 40.8, 56.7, 67.5 | 67.7, 67.7, 67.8 | 1.05 |
| moving | 96.8 | 34.2 | 2.83 | **1.96** | 53.3, 77.8, 96.5 | 52.6, 77.8, 96.5 | 96.6, 96.6, 96.8 | 1.07 |
| **ways,** one group, first | 17.2 | 8.6 | 2.02 | 1.57 | 16.5, 16.8, 17.0 | 16.8, 16.9, 17.0 | 17.0, 17.1, 17.2 | 1.06 |
| healthy | 10.7 | 8.7 | 1.23 | 0.98 | 9.8, 10.0, 10.5 | 10.0, 10.0, 10.5 | 10.5, 10.6, 10.7 | 1.03 |
| moving | 10.8 | 8.2 | 1.33 | 0.99 | 8.7, 9.8, 10.7 | 8.7, 9.3, 10.7 | 10.7, 10.7, 10.8 | 1.06 |
| moving | 9.5 | 8.2 | 1.17 | 0.87 | 8.8, 9.2, 9.3 | 8.8, 9.0, 9.3 | 9.3, 9.3, 9.5 | 1.04 |
| moving | 9.8 | 8.2 | 1.20 | 0.89 | 8.9, 9.4, 9.7 | 8.9, 9.1, 9.7 | 9.7, 9.7, 9.8 | 1.05 |
| sharded, first | 56.1 | 21.8 | 2.58 | 1.14 | 32.5, 44.3, 55.6 | 32.2, 44.2, 55.5 | 55.9, 55.9, 56.1 | 1.08 |
| moving | 61.7 | 34.2 | 1.80 | 1.25 | 42.7, 49.2, 61.2 | 42.6, 49.0, 61.2 | 61.4, 61.6, 61.7 | 1.11 |

Until 90% had received all, in per cent. The last seven columns are the agents' own records.

| step | processors: agent, ranks, kernel, stolen | NICs busy | sending or receiving | computing | waiting for a processor | stolen | for a peer | for a rank | for the commit |
|---|---|---|---|---|---|---|---|---|---|
| lanes, one group, first | 8, 11, 16, 18 | 45 | 15 | 22 | 8 | 5 | 47 | 3 | 1 |
| the worst moving step | 12, 2, 21, 21 | 72 | 29 | 28 | 13 | 5 | 23 | 1 | 1 |
| sharded, moving | 9, 3, 21, 13 | 42 | 19 | 28 | 10 | 4 | 2 | 0 | 37 |
| ways, one group, first | 9, 13, 18, 15 | 55 | 18 | 22 | 9 | 4 | 43 | 3 | 1 |
| the worst moving step | 14, 2, 24, 17 | 82 | 40 | 29 | 15 | 4 | 6 | 1 | 5 |
| sharded, moving | 13, 3, 28, 16 | 68 | 26 | 39 | 15 | 5 | 1 | 0 | 15 |

**Why the last were last.**

- **Sharded, with lanes: one starved host, and no better than 22c44a5d.** The last had 57% stolen. It moved 2.3 GB each way, where its least is 2.24, but with its NICs only 19% busy. Windows of a few milliseconds run dry in each of its pauses.
  With ways, the last starved host had 58% stolen and kept its NICs 43% busy. That is one run of each, so part of the difference may be the machines' own.
- **One group: starved hosts too.** With lanes, one of the last two had 48 to 69% stolen in every step. With ways the last were as often hosts with little stolen, and we did not trace those.
- **The first step: page faults in the ranks,** which use 11 to 13% of the processors there and 2% later. [The timeline's picture](../../docs/operate/timeline.md#the-page), of 128 machines, shows the rest waiting meanwhile.

| with lanes | |
|---|---|
| 4 KiB with the vote, 30 steps: the median; the slowest | 0.28 s; 0.99 s. 22c44a5d took 0.67 and 3.2 |
| a bare tree of messages, 30 rounds | 0.14 s; 0.25 s, so that is 2.1 and 4.0 trees |
| 5 MB a rank and 6 s of computing: from one commit to the next | 8.7 to 8.8 s |
| the same when a host crashes in the sums; when one freezes there | 18.4 s; 18.8 s, since all compute again |

In that last job, the struck hosts were not started again, so their two replicas stayed out. **Those 976 ranks did not hear that the job had finished,** and waited until the tool ended them.
On 8 local hosts they do hear, as on 22c44a5d. The tool kills each machine's agent as soon as its own ranks have left, which may be the cause. We did not trace it.

### Getting there

The new transport first lost on these machines, for reasons that neither the lab nor the simulator had shown. Each pair of builds took turns on one cluster. Waits are in seconds, without first steps, beside those of b10ca6cf.

| build, and machines | one group | sharded, 16 or 24 buckets | sharded bytes over ideal | what we found |
|---|---|---|---|---|
| the prototype, on 128 | 10.8 to 13.8, for 9.1 to 11.9 | 20 to 27, for 16 to 30 | 1.04 to 1.06, for 1.03 | A starved host received up to 1,720 MB, where 690 would do. It had shed no duties |
| its gauges count waits for a thread, on 96 | 10.2 to 11.8, for 9.7 to 11.8 | 8.8 to 12.7, for 9.4 to 14.7 | 1.06 to 1.11, for 1.03 to 1.04 | Tying the inward speed to the outward one sent more bytes |
| without that tie, on 80 | 8.8 to 9.6, for 8.6 to 9.1 | 6.3 to 6.7, for 6.2 to 8.2 | 1.04 to 1.06, for 1.01 to 1.02 | Agents used 15% more processor time |

- My first guess for the starved host was duplicates, and my second was relays. The agents' counters refuted both: 0.6% of frames were repeated, and 0.3% relayed.
- With one connection a lane, the prototype was no quicker, and its first step once took 38 s. With no allowance for pauses it sent more bytes. Half of that allowance changed nothing.
- Three more ablations were lost, since I gave the cluster back while they were still to run.
- These three clusters cost 140 core-hours, and the full size 460.

### What stands in the way

1. Sharded steps on starved hosts need the new transport.
2. The first step: let a first large call go without its undo copy, and touch those pages while the ranks compute. Not built.
3. A loss in the sums costs a whole iteration, until the sums alone are repeated.
4. Small steps wait for the commit for over half of their time.
