# Two million unseen seeds

The goal was that two million seeds which nobody had run before all pass. **They don't: 18 failed, and 7 of those still do.** None gave a wrong sum or state.
[simulator.md](../../testing/sim/README.md) has the totals, and [failed-runs.md](failed-runs.md) every seed.

| commit | plain, from | transactional, from | exchanges, from | racks, from |
|---|---|---|---|---|
| 303045e | 50,000,000 (700,000) | 1,050,000,000 (900,000) | 9,050,000,000 (250,000) | 10,050,000,000 (150,000) |
| 83a561f, all but 17,000 of the same numbers | 60,000,000 | 1,060,000,000 | 9,060,000,000 | 10,060,000,000 |
| e255f23, about 138,000 of each | 70,000,000 | 1,070,000,000 | 9,070,000,000 | |
| the fix for storms, about 20,000 of each | 80,000,000 | 1,080,000,000 | 9,080,000,000 | 10,080,000,000 |

They ran on 40 VMs of 8 cores, in batches of up to 500 with a time limit each: `driftsum sim --seeds A..B -j1`. Two million take about ten minutes there.
The first three batches that ran out of time were run again seed by seed, and each held one storm.

## Fixed

| fault | fix | guarded by |
|---|---|---|
| An accused host has one flood's time to report. If only a third host could hear it, that host passed the report on with its next flood, just too late. | Such a report is flooded at once. | seeds |
| An accused host that was one view behind dropped the news of the change, fetched the view, and heard again only with the next flood. | The change goes with the view. | seeds |
| Other rows told an accused host nothing, although they might be its only way out. | They tell it. | seeds |
| An admission waited for a commit, which a silent host blocked. That host had most of the present ranks, so the step's clock never started. | A waiting request is reason enough to accuse a silent host of the commit. | a regression case and a mutation |
| In a plain job, one rank waited in the world for a second, which waited in a subgroup for a host without power. Neither step had a majority of callers, so nobody was accused. | The clock also starts once only silent hosts' ranks have yet to call. | nothing yet |
| A message for an unreachable host searches through all relays. Each hop hedged it, and each copy was passed on, so copies multiplied until the simulation all but stopped. | Beyond its second hop, a message is hedged only after 400 ms. | nothing yet |

The first three were made together, so which seed needs which is read from the logs. A regression case for the first passed without the fix too, and was dropped.
Seeds are a weak guard, since any change of timing moves them.

A longer last chance might have replaced the first two. I did not try it: it would delay every eviction of a silent host, and that already misses its limit at 4,096 hosts.
My first guess for the storms was an endless loop in the transport. A trace showed that simulated time still moved.

## Open

- **Needless evictions, 13 seeds.** All but one follow cuts of the network. An accusation can't be taken back, and stands however long the view change waits.
  The accused then has some tens of milliseconds to report, which a new cut or TCP's back-off can take away. What I would try next is to let an accusation expire
  unless a fresh liveness round confirms it. The cost today is a dropped host, which has to rejoin.
- **The job ends while a rank is out of touch, 3 seeds.** That rank gets an error at its `timeout`, and not `Closed`.
- **Ranks that restart at once after `Departed`, 2 seeds.** They spin, and a seed whose ranks keep coming and going doesn't answer a new host.
- **A bare majority that the grid doesn't connect, 1 seed.**

No checker was changed to excuse any of these.
