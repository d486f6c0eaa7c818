# Where drawn scenarios lose their time

Figures are mean waits in floors, simulated unless they say *lab*. A bare number is `driftsum sim --random` with that seed, and `552:13` is its step 13.
This continues [slow-paths-in-small-groups.md](slow-paths-in-small-groups.md).

## The account

Seeds 500 to 579 took 1.131 at 681f780. Each step was put in the first class that fits it. Headers and the pipeline's ends are about 0.03 of the whole.

| the step has | its steps take | its part of the 0.131 |
|---|---|---|
| a whole host that falls in mid-step | 1.21 | 0.034 |
| a slow path | 1.19 | **0.070** |
| a slow host | 1.04 | 0.009 |
| a NIC that is slow one way | 1.10 | 0.008 |
| a slow NIC, a late rank, or nothing | 1.03 to 1.07 | 0.011 |

The floor ignores paths, so we solved a linear programme for each step with steady faults, no late rank and groups of up to eight: any shares for the owners,
any tree for a result, one relay a hop, and each NIC's and path's rate. The floor itself is unchanged.

| steady steps with | how many | over the floor | the programme's bound | over that bound |
|---|---|---|---|---|
| a slow path | 96 | 1.201 | 1.095 | 1.094 |
| a slow NIC or host, both ways | 54 | 1.05 | 1.02 to 1.04 | 1.02 to 1.03 |
| the same, one way | 40 | 1.04 to 1.08 | 1.01 to 1.05 | 1.03 |

So **half of what slow paths cost is beyond any schedule of this kind**. One path at a tenth needs 1.36 floors among three hosts, and 1.82 between two pairs.
A second path or a late rank takes that to 2 and more, which puts a 99th percentile of 1.8 out of reach while such jobs are drawn. Most of the other half was in groups of two with a second fault.
And we had expected one-way NICs to matter, but they are as near their bound as any: sending acks on another rail would gain under 0.005 of the mean, and was not built.

## Causes

"Small groups" are 35 seeds with groups of two to six in a larger job, and slow paths. One run of that set varies by 0.003.

| cause | cure | what it gave |
|---|---|---|
| An idle path kept its last delay while the others' queues drained, so it was called slow. In 552:13 that barred every relay | judge only a path that carries frames | 59 seeds with slow paths, 1.198 to 1.190 |
| A relay's ack is for the first hop only. Frames piled up at a relay with a slow way onward, or flooded a slow destination, whose own frames then waited for their acks | a relay reports what it holds, and that counts against the sender's window, which follows the two ends' speed | two slow paths to one host, 2.8 to 1.75 |
| While a NIC was believed slow, old lanes were the yardstick for 5 s, so a slow path that followed was hidden. 1478:9 took 7.0 | they stay witnesses for the NIC, but are a yardstick for only 48 round trips | a path at 0.2 after a slow host, 5.1 to 1.3 |
| All three | | small groups 1.166 to 1.136; `pairs-paths` 1.145 to 1.121 |
| Behind a full uplink every path to another rack looked slow beside those within the rack, and relays only added crossings | compare it with other paths that cross racks | `racks-slow-uplink` 1.145 to 1.113, its worst step 1.35 to 1.19 |
| The kernel shows only a frame's way out. On a slow path the ack waits as long again behind the peer's frames, so the check for busy processors halved the lag | allow twice the kernel's figure | *lab:* `slow-path` 1.151 to 1.115 |

The last was the ground that `slow-path` had lost. We found it by switching the suspects off one at a time in the lab: the check of the kernel gave 1.119 and 1.114, and the pause between turns
and the sparing of relays nothing. With the cure, `open-shards-4`, for which the check exists, still moves 1.004 times the ideal bytes. The simulator has no kernel, and never showed the loss.

## What lost

| idea | result |
|---|---|
| A relay refuses frames while it holds half a round trip's worth, in all or for that destination | small groups 1.151 and 1.147. Ten relays that each hold a little still flood a slow host |
| Ageing the yardstick without the relays' reports | worst steps better, but steps with a slow host went from 1.07 to 1.20, since every trial flooded it |
| A relay window of three round trips, and 48 round trips of memory on a healthy NIC too | the same on drawn seeds, but `pairs-paths` 1.175. Only the gate showed it |
| A relay window for each rail | 1.155 to 1.159, against 1.151 |
| The line rate as a pair's yardstick, always | 1.188 against 1.151 |
| Sparing relays by their finishing time in pairs too, in four ways | within the noise |
| Keeping a slow path idle near a step's end | 129 seeds, 1.130 to 1.132 |
| A bar for slow paths that grows with the root of the number of peers | groups of 6 to 16, 1.106 to 1.104. Too little for the risk of false verdicts on busy hosts |
| Trusting a queue at a NIC sooner, in four ways. A host at a half is taken for 0.8 through most of a step | steps with a slow host 1.062 to 1.056, and the whole set no better |
| No larger window on a slow path whose frames wait for a thread | *lab:* 1.149 against 1.115 |

## On seeds that we hadn't seen

| | 681f780 | with these cures | aim |
|---|---|---|---|
| `python benchmarks/unseen.py 3000 3060`: the mean | 1.139 | **1.143** | 1.12, missed |
| the same without seed 3029 | 1.121 | 1.120 | |
| 99th percentile of the 1,001 steps in which no host falls | 2.23 | **2.11** | 1.8, missed |
| of those, the 568 without a slow path | 1.69 | 1.66 | |
| the 139 in which a host falls, over the blind floor: mean; 99th percentile | 1.232; 3.44 | 1.229; 3.87 | |
| the first 25 seeds from 4000 with small groups, at most 12 hosts and four slow paths or more | 1.208 | **1.163** | |
| their 99th percentile | 2.60 | 2.01 | |

**So the mean over all kinds of job did not move.** The cures are for a kind that is one draw in ten.

In the lab, whole scenarios on a quiet 32-core AMD EPYC (Zen 3):

| | before | now | aim |
|---|---|---|---|
| `slow-path` | 1.158 | **1.121** in three runs of three | 1.13 |
| the same, `compute_ms = 500` | 1.151 | 1.118 | within 0.03 |
| `shards-paths` | 1.139 | 1.140 | 1.17 |
| `racks-slow-uplink` | 1.169 | **1.166**, 1.162, 1.154 | 1.15, missed |
| `pairs-paths` | | 1.190 | |
| seeds 500 to 511 | 1.215 | **1.218** | 1.12, missed |

## What is left

- **In a pair, a path that slows before each NIC has carried about a hundred frames goes unnoticed until then.** Two steps of seed 3029 (eight NICs of 50 Mbit/s) take 11 floors each,
  and none does if the fault comes two steps later. We suspect that the line rate, a lone lane's only yardstick, isn't known yet. The fault is older than these cures, but that seed went from 2.19 to 2.51.
- The lab is 0.07 above the simulator on seeds 500 to 511, and keeps little of the simulated gain in `racks-slow-uplink`. The gap is widest with 23 hosts on one machine, and in the two sharded jobs of three hosts. We have not traced it.
- A path at a half beside a slow NIC, in a pair, takes 1.3 to 1.5: the relays' own queues blur the yardstick, and the verdict comes and goes.
