# Late ranks on many hosts

## The problem

On [64 VMs](../measurements/separate-machines.md#at-fb50016), late ranks took 1.29 to 1.43 floors, and sharded jobs with late ranks 1.34 to 2.08. The simulator gave 1.20, 1.11 and 1.25 for the same shapes, with
round trips of 2 ms and 4 ms of jitter. So the sharded loss was not the scheduler's.

## Sharded jobs: the window shrank below the jitter

With 16 ms of jitter, the simulator gave 1.36 and 2.2, much as the VMs had. A NIC's queue budget is 1/32 of what is left to send, and at least four frames. A late rank's shard of 2 MiB thus got
about 7 frames in flight, where a round trip of 13 ms needs 15. The *cap* on the budget allowed for a long path's jitter, but nothing made it grow that far.

| the least budget, simulated | sharded, 5% late | 0.3% late | `rtt-20` |
|---|---|---|---|
| four frames | 1.36 | 2.22 | 1.32 |
| 4 base round trips at the line rate | 1.16 | 1.55 | |
| 16 of them | 1.13 | 1.68 | 26: queues overflow |
| **16 of them, up to what any switch port is assumed to hold** | 1.18 | 1.56 | 1.29 |

It needs no new constant, and changes nothing where the base round trip is under about 0.25 ms. `shards-jitter` guards it in the gate: 1.47 before, and 1.19 after.

Then on 64 VMs (AMD EPYC, 2 cores, 200 Mbit/s, 16 ranks each), at 681f780 with trial changes. The least budget there was a fixed 250 kB, where the final rule gives 197. One run of three steps each, with `--seed 2`, and no wrong answer:

| floors | as it was | with the least budget | aim |
|---|---|---|---|
| healthy | 1.067 | 1.068 | 1.15 |
| 0.3% of ranks 3 s late | 1.270 | 1.267 | **1.25, missed** |
| sharded, 5% late | 1.127 | 1.142 | 1.35 |
| sharded, 0.3% late | 1.305; with `--seed 3`, **1.359** | 1.326 | 1.35 |
| sharded, 5% late, and each VM delays its packets by up to 8 ms | 1.431 | **1.254** | |

**Most of the difference from the earlier sitting is the VMs, and not our code.** This time few of them lost processor time to other tenants. So the change buys nothing on a quiet network, and the last row is the evidence for it.
More is worse: on two sets of 8 VMs, 500 kB took healthy steps from 1.07 and 1.06 to 1.09 and 1.08.

## One group: where 1.20 comes from

From a trace of every frame, on 64 simulated hosts in rows of 16, with two late hosts.

| floors | |
|---|---|
| 0.09 | A row with a late host sends 17.5 frames a slice among 16 hosts: 15 results, the late leaf, and 1.5 to other rows. The floor spreads the work over all rows. |
| 0.02 | Headers and acks. |
| 0.08 | Results flow at 70% for the first third of the wait. Each of four or five hops has a queue to fill, and every NIC in that row is needed throughout, so that time is never made up. |
| 0.02 | The last hops, and the commit. |

We kept none of the following. The simulated figure was 1.208 in the first five rows, and 1.171 in the rest, which had shorter round trips.

| idea | simulated | on the VMs, against 1.270 | why not |
|---|---|---|---|
| Half the margin for delegating; eight candidates; a late host's leaves count three times | 1.21 each | | no gain |
| Delegate only as much of a fan-out as levels two hosts | 1.204 | | `late-rank` 1.050 to 1.062 |
| Frames of half the size | 1.252 | | |
| Shorter queues | 1.186 | 1.264 | they lose under jitter |
| A limit on each NIC's frames in flight, the oldest slice first across all peers, with the next idea | 1.167 | **1.53** | we did not find why the VMs differ |
| A busy top row sends one copy to an idler row, which passes it to the rest | 1.161 | 1.253 | `racks-slow-uplink` lost 0.04 unless rows with more waiting to cross were spared. That is a second rule, for 0.01 |
| A late host completes its own slices in turn with its leaves, and not all at once | 1.159 | | `late-rank` lost 0.03 unless the top row was exempt |
| The last two together, with both exceptions | 1.144 | | It is the best candidate: `thousand` took 1.095 and `thousand-fast` 1.182. It is about 50 lines, and changes when slices complete, which the model would have to explore. We had no time for that, or for drawn scenarios |
