# Training loops in the simulator

**The problem.** An independent check found sums of two iterations, and ranks that rejoined for ever, after
[a million seeds](../../testing/sim/README.md) had shown no wrong sum. The simulator's program is
[tied to steps](../superseded/emptied-groups.md), so it could not make the first mistake, and its director ended the second.

**The choice.** Changing that program would have changed every seed, and lost lone calls and deliberate mismatches. So the same ranks
have a second way to begin a round, in a seed range of its own. With the protocol unchanged, seeds `0..1500` ran the same 42,786,377
events before and after.

**What it found.** Before the job could give an iteration up, 22 of the first 10,000 loops were stuck. With that, 5 failed, and
then 32 of the next 50,000. Seeds are given less 1,000,000,000, and fail only on the code of the time.

| seeds | what happened | the fix |
|---|---|---|
| 64713, 76227 | **Two iterations were added.** A founder was paused before it had taken its place. Its host took that for nobody being at work in the group, and a newcomer began a later iteration at step 0. Moments aren't compared while a group has a founder. | A member without a place is at the first moment. |
| 59542 | **A call got another iteration's result.** The hosts of a lost group differ in how many steps they know of, and a donor passed its count on to one that still had that step's result. | Only a rank's own host places it in a lost group. |
| 42899, 88877 | A call got another iteration's `Incomplete`, and then a `Mismatch`, or stayed a step off for good. | A skipped step keeps its moment too, and the place in the iteration is compared with it. |
| 7811, 8620, 87851 | One newcomer to an emptied group took new steps, while another went through the old ones. Each then waited for the other, in different groups. | Claims: see below. |
| 75395 | Two newcomers had one step for different iterations, since one's host had been out of reach. | The same. |
| 35962 | A newcomer took a tentative step from its donor, and kept it when the donor gave way. | It asks for such a step itself. |
| 106723 | A step completed between two hosts' answers, and the newcomer began after it. | It asks again. |
| 8970 | One host knew the world's iteration to be beyond repair, and members elsewhere waited in it. | That moves the horizon. |
| 29681, 16610 | A member that had closed kept a newcomer waiting for ever. Another was brought back to life by an answer. | The first is dropped, and the second left alone. |
| 8763, 228300 | Healthy ranks had to rejoin for nothing: after a fetch that found no memory, and after two refusals in a row. | Neither shows that an iteration is impossible. |
| 156772 | An agent heard of ranks during its half second of farewell, voted, and still left. | It stays. |
| 425669, 655357, 681169 | A group had members in two iterations. A newcomer was turned away by those behind, and took its state from one ahead again, for ever. | It next follows the host that was behind. |
| 438281 | A rank closed while it was catching up, and counted as being at work in its group for good. | It doesn't. |
| 494890 | The only host that had heard the word to start lost its rank, took the others for the next job, and told them nothing. | It answers agents that are in its view. |
| 843298, 905133 | As in 75395, but one of the two had completed steps by then, so nobody claimed any more. | In a group without founders, a member that has waited 2 s tells its neighbours. |

**Claims.** My first fix had a newcomer announce, in its question, that it would take new steps, and the hosts sent the others back.
That can't reach a host which is out of the view just then. So a member that waits in an emptied group's first step now also tells the
group's hosts which iteration it is in, every 2 s, and whoever has that step for a later one rejoins. A mutation that removed the
announcement then broke no test, so I removed it too. That was hasty: it had also wiped what hosts remembered of the old steps, which
then misled newcomers (86308), so a claim does that now. My first claims never reached the claimant's own host (160518, 203498), nor a
rank that had been through their iteration on earlier steps (305586).

**My own mistakes in the test.** Two seeds ran out of events because they copied 128 KiB in chunks meant for a smaller program. And the
checker judged a paused rank by the round in which it read `Astray`, not the one that its agent knew of (51297).

**Results that were freed too soon.** In 29655, healthy ranks had to rejoin though `history` was far from full: a host freed a subgroup's
results once all members had had them and a later iteration had begun. They are now kept back to the world's last iteration.

**What is left.** Of [the first million loops](../../testing/sim/README.md), four fail at `009698a`. None is a wrong sum. Those seeds guided the
fixes, so new ones will fail somewhat more often.

- 497857 breaks `OneIteration`. Two hosts each gave a step up for lack of memory, so neither saw the other's moment.
- 314417 breaks `Progress`. A rank that had been cut off waited in a group of its own, and so was admitted 37 iterations behind, as
  documented then. It computed them all while the others waited, and was 4 short when the 90 s were up.
- 305861 breaks `Cause`, and 871470 looks alike. A rank was paused for 4 s, with a `patience` of 1.6 s, while all other hosts were paused too. Its agent gave up on it,
  since silent hosts aren't counted among those who must be waiting, and it was dropped after it had called again. The checker counts them.

A last reading found three more gaps, which no seed has shown. A restarting group's first claim can come 2 s late. Later claims go only to
neighbours, so in a subgroup of more than 32 hosts a rival may never hear. And a stale claim can cost a rank a needless `rejoin`.
