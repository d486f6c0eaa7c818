# A subgroup that loses all its members in mid-iteration

**Superseded** by [transactions](../design/transactions.md).

**The problem.** An independent check killed or paused both ranks of a pair, and found three things.

- The first replacement took its state from a rank that had finished iteration 7, and went on "where the pair had stopped": step 7.
  The second was needed in iteration 7 by another group, and was also given step 7. That step added iteration 7's array to
  iteration 8's, without an error (the check's seed 1808).
- If the pair had stopped between two calls of an iteration, the same placement gave a `Mismatch`, and every later `rejoin` was sent
  to that very step again: 812 times in a minute (1802).
- A rank that had only been paused woke in the middle of an iteration, and called its emptied group. It could not be admitted before
  it had caught up in the world, nor catch up before that call returned (1801, 1803).

**The options for the first two.** Only the last two were built. The others were given up on paper.

- *Compare the moment in every step.* That would reject programs that never rejoin, and whose ranks enter different blocks.
- *Only compare moments, and fail the step.* With blocking calls the two ranks never meet in that step: one waits in the pair, and the
  other in the world, for each other.
- *The later iteration wins.* The other rank is sent back by a group that can't go on without it, so it would be sent back again.
- *The earlier iteration wins.* Until a step of the emptied group has completed, a newcomer hears from all of its hosts, and not just
  the first that knows. A place "where it stopped" is tentative, and is kept out of the timeline, which used to merge both stories.
  If the world is stalled and somebody asks for an earlier iteration, the tentative rank gets `FellBehind` from all its calls, and its
  `rejoin` then follows the other. If the world runs, nobody is stuck, and it is the asker that takes its state again.
- *Compare moments in subgroups that have no founder left,* as a net under any placement. A step with two moments is void, all callers
  get `FellBehind`, and no newcomer is sent to it again. A result of another iteration is not handed out from the history either.

My first form of the net looked for admissions in the group's own cut. A group on most of the hosts may be listed in no view, so it did
nothing there, which its test showed.

**The third.** A rank with a real call to a stalled step now applies, however far it lags elsewhere. Making it withdraw would have raised
`FellBehind` in stalls that end by themselves. The first form took "its next step is past the completed ones" for "it waits", and
simulator seed 6349 then admitted a rank 48 steps behind, over and over.

Each case has a test in `tests/test_emptied_groups.py` that was seen to fail on the code before.

**Why the simulator missed them.** Its program is tied to steps. A newcomer to a group that has had no member makes up the rounds that the
group missed, so step 7 always holds round 7's array, whichever iteration the rank is in. And if the world goes on without such a group,
the program drops that group and makes its ranks rejoin, which ends the deadlock. It has since been given
[training loops](../checking/training-loops.md), which do neither.

**What was left.** A rank that was needed in one iteration had no right place if another of its groups had already completed steps without
that iteration. The job now [gives that iteration up](giving-an-iteration-up.md). A newcomer to an emptied group still waits for every host of
that group that is in the view, even a silent one.
