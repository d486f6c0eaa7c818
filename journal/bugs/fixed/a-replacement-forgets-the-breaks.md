# A rank that is replaced between two ranks' breaks can mislead a later replacement

Status: fixed

**How it showed.** In an independent check, three replicas left a loop in iterations 1, 3 and 6. The second was replaced in iteration 4, and the first in 14. That one then trained with the first loop's body, and the job ended with other weights, with no error.

**Cause.** It is what was left of [breaks in different iterations](breaks-in-different-iterations-mislead-a-replacement.md). Each rank counted only the breaks that it had made itself or taken from its donor, and a heal replaced that record. So the ranks' records differed, and what a replacement knew depended on its donor. A rank that had just been healed also named its donor's loop in the comparison, and not its own.

**Fix.** A `break` aborts the attempt, so a comparison comes before the next commit. If any rank has left a loop, all now tell there which loop they are in, and which they have left how often. At the commit all count alike: the job has left a loop as often as the rank that is furthest back in it, or, if none is in it, as often as any rank has. A heal keeps a rank's own breaks. Any number of loops are seen at a time, where it was two.

**Test.** In `tests/test_replica_early_exits.py`, `test_a_rank_that_was_replaced_between_two_breaks_still_tells_of_them`, and `test_a_replacement_passes_a_loop_though_each_rank_was_replaced_after_its_break`, which has two ranks and so no choice of donor. Both failed without the fix.
Besides, 18 random jobs of real processes, each with breaks or exceptions in different iterations and two kills, ended with the bits of an undisturbed run. 20,000 modelled jobs drove `Loop` alone, with two to five ranks, random donors, and ranks that stayed out. None went wrong outside [the case that can't be decided](one-ranks-break-is-taken-for-the-jobs.md), which the model avoided.

**Cost.** The comparison after a `break` takes three more small steps for each different report, and one to end. Every comparison is 24 bytes shorter.

**Attempts to break it.** An independent check killed a rank after one and after two loops that all had left by `break`, and in loops that one rank had left by an error of its own. It also dropped a rank in a script that comes back to one loop. It found no fault in the count. It didn't add cases with breaks in different iterations.
