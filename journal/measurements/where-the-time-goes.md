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

## The questions for the next runs

Each was written before its run.

1. Does `testing/fleet` wire its rails and form a job on separate machines? Four machines answer that.
2. With rows that need lasting evidence, and memory as a budget, do both shapes of the main job run on hosts of 8 GB, and how far from the limit?
   What do the hosts wait for, by the agents' own records? 96 machines have several rows and 12 sets, so they give a first answer beside 22c44a5d. 192 showed every fault of one group before, and give the table.
