# How does a slow NIC show that it has recovered?

Figures are simulated mean waits in floors, with the worst step's in brackets. `short-16` is 16 hosts with four NICs of 25 Gbit/s, 100 MB, and 8% of the NICs slow, drawn anew in each of 8 steps. It had one seed,
and moves by about 0.02 with that. `flood` is the cluster of `a_slow_nic_is_not_flooded_by_a_frame_from_every_peer`, over 3 to 6 seeds.
[recovering-nics.patch](recovering-nics.patch) has the options that lost, as `T_NAME` environment variables, on top of a draft.

## The problem

`simulated/ranks-256` had gone from 1.09 to 1.19, and `HARD_PRESSED` was the suspect. That was a wrong guess: lower values only added repeats.
The log showed a host that called six of its eight NICs slow, when one was. There were three causes.

- Five invited peers move five frames in a round trip. On a fast NIC that is a tenth of its rate, so it looked slow after it had recovered.
- As a step ended, idle lanes' old round trips made a healthy NIC look full, and the little that it moved was taken for its capacity.
- A false alarm in the first step made the next true one a "relapse", which was held for a whole step.

## What each change gains

| change, each on top of those above | `short-16` | `flood` |
|---|---|---|
| before | 1.157 (1.57) | 1.29 (1.55) |
| Only fresh round trips count. A NIC recovers once it has been fast in both directions, in place of the rule for relapses | 1.111 (1.24) | |
| Invitations grow with what the NIC carries | 1.085 (1.18) | 1.29 (1.46) |
| At most 8 frames wait in a host's own NIC | within the noise; 32 hosts with 8 NICs, 1.18 to 1.12 | |
| While a sister takes in much, only what comes in raises a slow NIC's capacity | | 1.30 (1.48) |
| Frames for a much slower host go first | | 1.17 (1.26); without the row above, 1.24 (1.50) |

With the first three, one group of 512 hosts with 8 NICs of 25 Gbit/s, 280 MB and moving faults took 1.139 and 1.148 in its two steps. It ran once, with free processors, frames of the agent's choice,
and `--delay-us 5 --jitter-us 5 --burst-us 0`. The 3.15 of 2e0c33d was with frames of 512 KiB, so much of that gain is from small frames, which real agents can't yet afford at that rate.

`simulated/ranks-256` now takes 1.08, and `simulated/shards-128` 1.12 for 1.16.

## 32,768 ranks

One draw of 4,096 such hosts in 8 replicas, with the same options. It was short: 40 buckets of 3.5 MB, which is half a step, and two steps with other faults in each. A scenario has at most 1,023 hosts, so its 512 independent
sets ran in eight parts with `--apart`. That leaves out the membership traffic between sets. The second step took 20.2 ms, or 1.07 floors; the parts by themselves took 1.05 to 1.22.
The first, in which faults strike before any rate is known, took 1.85.

## What lost

| idea | result |
|---|---|
| Rest a lane to a crowded NIC between frames, in place of invitations to any full NIC | `flood` 1.22 (1.25) at best, and nothing on top of the last row. The queue overflowed because results had waited behind the last leaves, and then came at once |
| Send a frame again after four of its lane's own round trips | `flood` 1.44 |
| Always demand inward proof of a slow NIC | `flood` 1.14. But a host that waits for a late rank gets too little to give it, and such a step went from 1.3 to 1.75 |
| Two or three invited peers, not five | `flood` 1.42 and 1.50 |
| Twice the window for results on a quick lane; a capacity that rises four times as fast | Within the noise |

## What is left

- A host whose other NICs suffice for its results sends little to a recovered one, and may need a step and a half to notice. That cost 0.03 more than before in those steps.
- In `flood`, queues still overflow about 25 times a step. TCP repairs that in time, unless it loses the same packet twice.
- The operator heard of a slow NIC up to a step later: in `moving`, after 1.1 s and not 0.5. [Naming now allows for that](naming-a-slow-nic.md#a-nic-that-routing-spares).
