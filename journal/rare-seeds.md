# What a million seeds found

Seeds 0 to 999,999 of the [simulator](../docs/simulator.md) ran on commit 98f6668: 82 failed, and one never ended. None
broke one of the five promises, or let a buffer without a gradient into a sum. 62 stopped making progress. This page is
about the other 21. They replay on that commit with `driftsum sim --seed N --log debug`. The checker was not changed.

## Fixed

All 15 of these seeds pass now. A change of timing can send a seed elsewhere, so that alone is weak evidence.

| Seeds | Cause | Fix |
|---|---|---|
| 156805 | A newcomer asks a group's hosts where the group is, and kept the answer "nobody is at work here" across views. Meanwhile that host gained a member, in an earlier iteration. The two ranks then took the same step of the group for different iterations. | A new view discards such answers. |
| 30884, 63539, 232404, 251459, 351129, 442738, 845492, 893328, 930787, 971797, 988440 | A group's last member had died or left, and no view said so yet. Its host already answered that nobody was at work, so the newcomer went on where the group had stopped, while the view still showed the group alive. | That host answers "later" until the view has dropped the rank. |
| 214672 | Every rank was replaced in the middle of an iteration, one of whose results, in a subgroup, was no longer kept. The newcomers were sent to that iteration, fell behind, and rejoined to the same place every 100 µs for ever. Only a missing result of the world itself made the world give up an iteration. | While the view has no member, a missing result of any group does. |
| 163629, 672576 | Under `max_slowdown`, a healthy host stepped out of the sum. Stalled lanes to dead agents that had already been replaced counted as evidence that its own NIC was dead. | Only lanes to agents in the view count. |

The first guess for the second row was that the checker's excuse for a group without members came too late. But waiting
for the view is simple, and the checker stays as strict as it was. A corner test fails without this fix; the other three
have none. 351129 and 988440 passed before it was made, with only the first and third, so their row is a guess from
their logs. The fourth cause was inferred from the code, and both of its seeds passed once that was changed.

## Not fixed

| Seed | Cause | What it costs |
|---|---|---|
| 877380 | The only host with a step's result lost power, so the iteration could not be finished, and a newcomer began after it, in the middle of the program's round. The checker allows that as `IterationLost`, but here its check of the rank's place seems to come first. | As for any lost iteration. |
| 55664 | A newcomer to a group that is already lost is told the group's last step, which was in the middle of an iteration. | Every call from that step on fails with `GroupLost`, so no result is paired wrongly. The checker is probably too strict here. |
| 79319 | Under `max_slowdown`, a host whose packets were all lost for 0.67 s, and which TCP kept silent for 1.4 s, found itself too slow and stepped out. | This is what the setting asks for, but the checker excuses only slow links, not dead ones. |
| 123332 | A restarted agent had asked for its vote back, and the view change was held up for 3 s. Its only rank closed. Without a vote it has no neighbours to ask about the job, so it decided to end at the moment when it was let in. | One vote, until the host is restarted. |
| 678765 | The host that announced the first view lost power before the news had spread. An agent that was in that view without knowing it lost its only rank, and ended. | The same. |
| 691625 | During start-up, a host was restarted at another address, and then a second host lost power. Probably that one was passing on the old entry, which so outlived the time for which a rank may be claimed twice. | The job refuses to start, and wrongly says that two processes claim a rank. |

For 123332, giving an agent more time when it first learns of a view was tried. It changed nothing, and was taken out.
