# What a million seeds found

Seeds 0 to 999,999 of the [simulator](../../testing/sim/README.md) ran on commit 98f6668: 82 failed, and one never ended. None
broke one of the five promises, or let a buffer without a gradient into a sum. 62 stopped making progress. This page is
about the other 21, and then about all that was left of the 83. They replay on that commit with `driftsum sim --seed N --log debug`.

## The first four fixes

All 15 of these seeds pass now. A change of timing can send a seed elsewhere, so that alone is weak evidence.

| Seeds | Cause | Fix |
|---|---|---|
| 156805 | A newcomer asks a group's hosts where the group is, and kept the answer "nobody is at work here" across views. Meanwhile that host gained a member, in an earlier iteration. The two ranks then took the same step of the group for different iterations. | A new view discards such answers. |
| 30884, 63539, 232404, 251459, 351129, 442738, 845492, 893328, 930787, 971797, 988440 | A group's last member had died or left, and no view said so yet. Its host already answered that nobody was at work, so the newcomer went on where the group had stopped, while the view still showed the group alive. | That host answers "later" until the view has dropped the rank. |
| 214672 | Every rank was replaced in the middle of an iteration, one of whose results, in a subgroup, was no longer kept. The newcomers were sent to that iteration, fell behind, and rejoined to the same place every 100 µs for ever. Only a missing result of the world itself made the world give up an iteration. | While the view has no member, a missing result of any group does. |
| 163629, 672576 | Under `max_slowdown`, a healthy host stepped out of the sum. Stalled lanes to dead agents that had already been replaced counted as evidence that its own NIC was dead. | Only lanes to agents in the view count. |

The first guess for the second row was that the checker's excuse for a group without members came too late. But waiting
for the view is simple, and the checker stays as strict as it was. Each of the four has a test that fails without it.
351129 and 988440 passed before it was made, with only the first and third, so their row is a guess from
their logs. The fourth cause was inferred from the code, and both of its seeds passed once that was changed.

## The twelve that were left

These still failed at `d4e6349`, and replay there. Those marked * replay at `98f6668`: they had come to pass by a change of
timing alone. Each fix has a test, in `faults/corners.rs`, `tests/membership` or `links/tests.rs`, that was seen to fail
with the fix switched off.

| Seeds | Cause | Fix |
|---|---|---|
| 687924, 953417 | One of two agents had no ranks, heard nothing for 1.4 s, and ended. The other could have done every step alone, but wedged for a view change that could never have a majority. | Silence is not news: an agent that most neighbours don't answer waits, for up to a minute. And no change is begun once half of the voters are dead. |
| 123332 | A restarted agent had asked for its vote, and lost its rank. It had nobody to ask about the job, and ended as it was let in. | A guest that has made a claim asks some voters. |
| 678765 | An agent was in the first view without having heard so, lost its rank, and ended. | One that has consented waits as if its neighbours were silent. |
| 691625 | A dead parent in the start-up tree kept a restarted host's old entry alive, which passed for two processes with one rank. | Both claimants must answer the root in person. |
| 879425 | Every agent that an evicted host knew had been replaced, so it never heard of another view. | A host that reaches no quorum knocks at the seeds, and agents that meet tell each other their epochs. |
| 123666, 791473 | The last member had closed, and only outsiders called the next step, so nothing showed that it was needed. | A following host says which step it waits for. |
| 79319 | Under `max_slowdown`, a host that had been cut off for 1.4 s stepped out just as its link came back. | For 5 s after an outage a host doesn't count itself slow. |
| 344618* | A host stepped out in the last round, probably since most of its lanes were on paths that were still dead from an earlier cut. | Such lanes are no evidence against a NIC. |
| 268702, 604681*, 704847* | A newcomer to a lost group was told that the group was stalled, so it withdrew, and then computed every round that the group had missed. | Nobody waits for a lost group. But see below. |
| 679448* | The forgotten connection of the other page. That fix alone, put on `98f6668`, lets it pass. | |

**Where the simulator was wrong.**

- 55664: a step of a lost group was held to its place in an iteration, though every call to it fails.
- 877380: a lost iteration was noticed by a check that didn't know of that ending. Both checks now ask for the same proof.
- 268702 again: the simulated program makes up a lost group's rounds only to line up its own count, and computed for each.
  No application would, and nobody knows where a lost group should be. Dropping such a rank after `patience` was tried for
  the second time, and made it worse: it began again from the same step, and 2 of the first 5,400 seeds stalled.
- 344618 again: a rank that falls behind in the last round has nobody left to give it state, and gets `NoState` after `timeout`.
  The simulator stood in for that timeout only before the job began to close.
- Fresh seeds showed one more. Under `max_slowdown` it let a host step out for a slow link, but not for a lossy one, nor for dead rails.

It was also too lax: a group that had once been without a member could be at any step for the rest of the run. It must now be
where it stopped, or on its way from there.

## What fresh seeds then found

The machine was busy, so most of these runs skipped the seeds with more than six hosts, large buffers or few crashes, which
left one in five. The seeds replay only on the commits of that hour.

| Cause | Fix |
|---|---|
| A newcomer learned its iteration just before that was given up, and its group's step just after. A new corner found it. | It asks again. |
| A group's only member had been admitted behind results that then died. A newcomer was put after those results, but in their iteration. | It waits until that member has given up, and then asks again. Waiting alone was tried first, and the same seed failed again. |
| With no member left, the world gave up its last iteration only for a result of that very iteration, and not for a later one. | Any later one counts. |
| A replaced host knew of no boundary but step 0, failed there, and began in the middle of an iteration that others could have finished. | Hosts that can't place a newcomer still say the last boundary that they know. |
| A cut put one group ahead of another, and its result was forgotten. A replacement then fell behind for ever, in 900 views. | A cut keeps results as a commit does. |
| A rank that was admitted far behind computed what it had missed while the job waited. Each step that had been skipped for lack of it renewed its patience. | Those don't either. |
| Two guests of a dead job kept each other from starting over, and sent newcomers to and fro between them without end. The fix for 879425 had brought this in. | Only a voter, or a newer epoch, shows that the job runs. |

The first three could have paired one iteration's call with another's, without an error.

**Still open.** One member is stuck in an iteration, and needs a newcomer. Another of the newcomer's groups has finished that
iteration, and all of that group's hosts have been replaced since, one after the other, so its result is gone. No place is
right, and `rejoin` goes to and fro between the two groups until `timeout`, and raises `FellBehind`. It would help if every
newcomer began at the oldest unfinished iteration of the whole job, but that means asking every host. (A rank that waited
for state when the world was lost heard `GroupLost` only at its `timeout`. It now hears at once.)

## The second million

At `2bc0e04`, four seeds failed, all by stalling. In 339703, a step was void for lack of memory, and its host died when only one
of the other two had its acknowledgement. That one finished the step without ever saying that its rank had called, so the other
counted one caller of two, and never blamed the silent host. A void step that lacks only acknowledgements now counts as held up,
and a corner fails without that. The million was not run again after this.

In 181534, 436152 and 507672, a subgroup of one rank loses it to a `rejoin` or a `close`, and the rank then rejoins without end.
They look like the open stall above, and like the one that the independent check still finds ([emptied-groups.md](../superseded/emptied-groups.md)),
but I have not traced them. Each fix in this area has been one more rule about where a newcomer starts. What I would try next is
to have the view itself say at which iteration an emptied group restarts, so that there is one answer, agreed once.

## Batching admissions, tried and dropped

Six hosts that came back over 8 s took 13 view changes. The simulator gave the same 13, for 36 hosts of which six are restarted
1.3 s apart. A rest of 1 s between changes, in place of 0.1 s, made that 8, but the step in flight took 18.0 s and not 17.3 s
(7.6 s is usual). Every change starts the step again, so only the time of the last one counts, and waiting for company delays it.
Holding admissions back until the step has ended would save that time, but keep each returning host out for up to two more steps.
Hosts that return at the same moment already go together: two changes for all six.
