# How does a job cross between distant sites?

The evidence for a border, and when it takes effect, [have since changed](measurements-that-stick.md).

Figures are simulated waits in floors, with one seed and 40 ms between sites, unless they say *real*. The floor leaves latency out, and lets a site send and receive just one buffer.

## The problem

An independent check found that 40 ms between two sites cost a step five or six round trips. Given sites, the simulator showed the same, 190 ms, and something worse:
behind a narrow link a step took 3.4 to 4.9 floors, since in one row half of all leaves and results cross.

Three crossings are needed: a sum, its result, and the commit. That is 60 ms. The rest was the window. It followed the last ack, so it shrank as a step ended, was halved after the pause, and grew by a quarter in each round trip.

## Who is at which site

| option | why, or why not |
|---|---|
| a setting, as for racks | Those who most need it won't know. Distance, unlike an uplink's rate, is steady and easy to measure. |
| measure before the job forms | An agent then knows only the seeds, and two sites that are equally far from those look alike. |
| name the borders in each step's header, as with the slice size | Hosts that differ may never send each other a frame, and so never find out. It would need a message from every host in every step. Not built. |
| **borders in the view** | Only consecutive hosts can add up first, so a host measures just the two beside it. It costs one view change, and all hosts agree by construction. |

A queue can pass for distance. So a border needs 3 ms, four times the nearest peer's RTT, and six looks that are further apart in a larger job. A wrong one is taken out again, and costs only time.

## Rows of any length

Rows were aligned powers of two. Now a row may be any run of hosts, and sends one sum for each subtree in it, so the bits stay the same. Racks get that too.
With 3 and 5 hosts, three values cross for each slice where two would do. That is the price of a fixed order of additions. On a wide link it also costs 7 to 12% more bytes in the NICs.

## What each change gains

| sites, and link | before | windows alone (a draft) | and rows that follow sites | as built |
|---|---|---|---|---|
| 2 + 2, wide (`sites-2`) | 1.39 | 1.21 | 1.40 | 1.19, or 92 ms |
| 4 + 4, wide, 20 Gbit/s a host | 1.75 | 1.45 | 1.44 | 1.40, or 72 ms |
| 1 + 1 + 1 | 2.47 | 1.77 | 1.77 | 1.54, or 115 ms |
| 4 + 4, a tenth (`sites-narrow`) | 4.88 | 5.05 | 1.73 | 1.33, or 139 ms |
| 3 + 5, an eighth (1.5 is possible) | 3.88 | 3.65 | 2.28 | 1.90 |
| 4 + 2 + 3, a quarter (1.67 with equal turns) | 3.45 | 3.39 | 2.42 | 2.22 |

Between the last two columns:

| change | by itself |
|---|---|
| Only a hard-pressed host sheds slices, and a fan-out moves only for half a round trip's bytes | `sites-2` 1.40 to 1.2. Backlogs for the long path had passed for a slow host |
| Towards another site, queue one frame, and not four | `sites-narrow` 1.84 to 1.78 |
| Grow by a quarter, and not by half, once a queue has been seen | 1.78 to 1.39 |
| Begin a step at the last one's mean rate, and shrink within a third of a window | 3 + 5: 2.18 to 1.99, and 487 overflows to 66 |

## Real processes

Two sites of two hosts at 500 Mbit/s, 20 buckets of 1 MiB through PyTorch, and a second between steps. The wire takes 0.50 s, so three round trips more are 0.62.
Median steps in seconds, in three alternating runs on a quiet machine, with compression off. The three variants ran side by side.

| TCP | 2e0c33d | one connection a lane | the same, in a second sitting | and with eight stripes, as built |
|---|---|---|---|---|
| the kernel's defaults | 0.75, 0.75, 0.76 | 0.67, 0.65, 0.67 | 0.67, 0.69, 0.68 | **0.59, 0.61, 0.59** |
| `tcp_slow_start_after_idle=0` | 0.72, 0.71, 0.71 | 0.56, 0.56, 0.56 | 0.59, 0.56, 0.58 | 0.60, 0.59, 0.59 |
| BBR, which needs no such setting | 0.75, 0.79, 0.72 | 0.58, 0.68, 0.60 | | |

TCP starts slowly after each pause, no socket option stops that, and the simulator doesn't model it. A draft took those frames' wait in the socket for a full path, so a burst's first two windows now shrink nothing.
BBR had a step of 0.8 to 1.1 s in each run, after about 10 s, probably as it drained the path to measure the RTT.

So a lane with an RTT of 10 ms or more opens eight stripes, which start with eight times the window. That has two costs. **A job's first step takes 1.3 to 1.5 s, and not 0.9**; we did not find out why.
And the lab's `sites-narrow` takes 593 to 621 ms, and not 578 to 590. Its floor is 419.

## What is left

- At ad576f47 the test above took 0.73 s with a load of 28 on 32 cores, and 1.37 s with a higher one, in one run each. On a quiet machine, at 1ebe40f2 and with compression off, three runs took 0.56 to 0.60 s.
- Behind a narrow link, the lanes' shares don't follow their backlogs, so some finish late. Unequal sites take 1.3 times what is possible.
- `sites-3`, with three unequal sites and moving faults, takes 2.0 floors, or five round trips more than its floor.
- Over 32 hosts of a group at one site make several rows, and each sends its own sum across.

## What lost

| idea | result |
|---|---|
| A headroom of 1.15 | A third as many overflows, but `sites-2` 1.22 to 1.35 |
| Pace by the present RTT, or at 0.85 of the window; let an unused window decay | Within the noise |
| Follow each late ack at once, as a short path does | 1 + 1 + 1: 1.38 to 1.74 |
