# When a rank that comes back has no right place

**Superseded** by [transactions](../design/transactions.md).

**The problem.** A newcomer must start all of its groups in one iteration. After [a subgroup had lost all its members](emptied-groups.md),
there could be none: one group waited for it in iteration 67, and another had gone on to 68 and no longer had the results of 67. The rank
then went from one to the other until the job timed out. An independent check met that in 2 of 54 runs, and the simulator in 3 of a million seeds.

**Three causes hid behind it.**

- *Results were freed too soon.* In the check's seed 1835, a newcomer completed one step of 68, which freed 67 although `history` had
  512 MiB to spare. A subgroup's results now stay back to the last iteration that every rank is known to have reached.
- *A gap in the timeline.* A group that went on "where it had stopped" never noted from which moment. That was the simulator's three seeds.
- *An iteration that never happened.* An emptied group can leave 67 out altogether. No amount of history helps then.

**The options for the last.**

| | |
|---|---|
| The view says where an emptied group restarts. | This was my plan, and I dropped it on paper. The view knows steps, but the conflict is over which *state* exists, and the only rank that has 67's may die next. |
| Every newcomer asks all hosts for the job's earliest iteration. | Not built. A state that is on its way is on no host's list, so a way out is needed anyway. |
| Nobody is admitted to a stalled job until all are placed. | Not built. One dead rank would stop groups that never meet it. |
| **Go forward at once** (fc6eb26): a newcomer that is turned away makes all who are earlier rejoin. | It never stalled, but sent ranks back in 783 of 10,000 simulated training loops. In 77, a rank that had never failed was sent back though nothing was lost. |
| **Go forward as a last resort.** | Chosen: ranks were sent back in 13 of the same 10,000, and none without cause. |

    driftsum sim --seeds 1_000_000_000..1_000_010_000 --marks     # count "is before the horizon"

Going forward always works, because the rank that has got furthest has a state, and every group behind it is either with it or, once its
members have rejoined, empty. Going back is still tried first, since it costs the healthy ranks nothing. A rank that has failed further on,
further back and further on again moves the job's *horizon* (`node/horizon.rs`), which never moves back. The price is that a rank which
never failed can get `FellBehind`.

**Wrong guesses.**

- I thought that this was the last way to stall. The simulator then got [ranks that count their own iterations](../../testing/sim/README.md), and
  they found 22 stalls in 10,000 seeds, of which this fix ended 18. The rest had other causes, and so did two wrong sums: see [training-loops.md](../checking/training-loops.md).
- I first kept results only while the world was stalled. But a subgroup can get ahead before any rank has failed (seed 1000029655).
- My first form counted a missing result as a setback at once. A rank that was alone in its group then sent the others back, when it could
  simply have taken new steps.
- My first test of "an iteration that never happened" passed without the horizon, since the rank freed the others before it met its dead end.
