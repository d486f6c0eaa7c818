# How much training do faults and late ranks cost with followers, and where does the rest go?

The cases are in `scenarios/goodput`, and `python benchmarks/goodput.py` runs them. These runs were made with an earlier script, which has the same formula and the same scenario files.
They are real processes in the lab, on 32 cores at a load of 50 to 75. Each old run was made at the same time as the first new one, so both had the same load. The jobs mostly sleep and wait for shaped links:
a healthy step took 5.9 to 6.1 s throughout, and 22c44a5d gave the very figures of its earlier measurements.

**Each cell is one run of one fixed trace, unless it has two.** No run broke a promise. All are on the transport of 22c44a5d.

| case | goal | 22c44a5d | 19668bcc | ffe80186 | all stood still for | absent replicas cost | of |
|---|---|---|---|---|---|---|---|
| `late-ranks` | 0.90 | 0.68, 0.68 | **0.61** | **0.84, a miss** | 8.9 s | 3.6 s | 81 s |
| `everything` | 0.82 | 0.72 | 0.82 | not run | 29.5 s | 15.7 s | 250 s |
| `kill-every-60s` | 0.94 | 0.89 | 0.94 | not run | 2.3 s | 13.4 s | 277 s |
| `kill-every-10s` | 0.75 | 0.42 | 0.69 | **0.73, a miss** | 16.2 s | 40.3 s | 207 s |
| `kill-every-8s` | 0.72 | 0.34 | 0.77 | 0.77 | 8.4 s | 22.4 s | 134 s |
| `one-nic-slow` | 0.80 | 0.36 | 0.69 | 0.86 | 5.9 s | 19.4 s | 179 s |
| `returns-slow` | 0.70 | 0.28 | 0.91 | 0.92, 0.92 | 0 s | 3.0 s | 36 s |
| `short-pause` | 0.93 | 0.83 | 0.87 | **0.87, a miss** | 8.3 s | 1.5 s | 74 s |
| `long-pause` | 0.88 | 0.73 | 0.76 | **0.78, a miss** | 14.5 s | 3.0 s | 80 s |

The last three columns are of the latest run. 19668bcc had records, snapshots and the grace. ffe80186 has [the corrections](../design/followers.md#what-the-design-had-wrong) that its runs led to.

## Where the rest goes

| case | why |
|---|---|
| `late-ranks` | The first late step waits in full, 2.7 s, since no iteration has been timed yet. That is 0.03 in so short a job. Each of the six drops then costs 0.75 to 1.0 s, where the grace alone is 0.45 s. I have not traced the difference. The late replica is out for two iterations, which is 0.04. |
| `kill-every-10s` | Two kills fall in the sums, and cost 5.4 and 6.1 s. A return costs all 0.5 s, for the follower's last record. Most of the loss is the 15 s that the scenario takes to restart a rank, and the two iterations in which that then gets its snapshot. |
| `everything` | Its ranks are at most 1 s late, which is within the grace of 8 replicas, so they are waited for: about 0.5 s a step. One step took 13.4 s. |
| `one-nic-slow` | One aborted iteration, as the host is found slow. It then follows for 150 s, while the others' steps take 5.9 to 6.0 s. |
| the pauses | Both begin in a sum, after some buckets have had their results, so the attempt is aborted. Repeating the sums without the body would save about 5 s of each. |

## What these figures don't show

- **`kill-every-60s` may be luckier than its old run.** Kills come by the clock and steps have become quicker. So one kill that fell in a sum at 22c44a5d, and cost 5.3 s, now falls outside. With it the case would give 0.92.
- **`returns-slow` ends after seven steps, before the slow host is back.** It shows that nobody waits for that host. That it stays out for good, and returns once its link is quick, is shown only by a unit test of the feed.
- The lab's ranks use NumPy, and their gradients are 6 to 13 MB on links of 200 Mbit/s. So the copy that makes a record costs them nothing. [The page on hooks](../design/followers-hooks.md) has that cost.
