# Must a view change throw the open step away?

**The problem.** In `peak` a rank is killed 0.7 s into a step of 1.09 s. That step took 1.9 s, though the agent held all of the dead rank's input. A rank's return cost up to as much, for no need at all.

**The decision.** A host puts off its wedge until it has acknowledged the steps that need nothing more from its ranks (`collective/grace.rs`). That is only a delay, so the argument for safety is unchanged.
The dead rank is in that sum and is reported as a member. A rank that dies while it writes its input leaves the step incomplete, so it is done again without the rank. A view change for a lost host or a late rank doesn't wait.

| gap between steps, in ms; three alternating runs on 32 quiet cores | usual | a rank's crash | its return |
|---|---|---|---|
| 2e0c33d | 1,189 to 1,194 | 1,979 to 2,023 | 1,288 to 1,354 |
| now | 1,194 to 1,211 | 1,194 to 1,233 | 1,188 to 1,232 |

Those runs had only the rank's fault, and the return came early in a step, which flatters 2e0c33d.

## What was tried

| rule | outcome |
|---|---|
| Only the host that wants the change waits, as in a prototype | A rank that returns on a host with no members has no step to wait for there. So every host waits, unless the reports so far already hold the cut below its step. |
| Wait while any step is open and has its input, as in the prototype | Not built: a busy job would wait until the limit each time. The steps are fixed when the change becomes due. |
| Wait only if results have begun to come | One seed in 150 lost its step: results reach hosts unevenly. Any frame now counts as movement. |
| Give up after 250 ms without a frame | One seed in 150 lost a step that lacked its last frames, on links of 0.75 MB/s. A step now gets as long again as it has taken. Half of `patience` bounds it all. |
| A wedged host still begins steps | They can never commit, and in one seed their frames made the view change take 0.7 s. It begins none now. |

## What is left

A host's crash still costs the work done so far, since its leaves are in sums that can't be taken apart.
