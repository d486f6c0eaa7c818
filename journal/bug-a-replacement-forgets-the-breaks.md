# A rank that is replaced between two ranks' breaks can mislead a later replacement

Status: open

**How it showed.** In an independent check, three replicas left a loop in iterations 1, 3 and 6. The second was replaced in iteration 4, and the first in 14. That one then trained with the first loop's body, and the job ended with other weights, with no error.

**Cause.** It is what is left of [breaks in different iterations](bug-breaks-in-different-iterations-mislead-a-replacement.md). The earlier replacement knew of no `break`, and so neither did the rank that it healed. Probably a heal from the rank that was still in the first loop had wiped its record. That was not traced.

**Fix.** None has been tried yet. A heal could keep the rank's own breaks, or every rank could count a `break` that it hears of in the comparison. Until then all ranks must break in the same iteration.

**Test.** `test_a_rank_that_was_replaced_between_two_breaks_still_tells_of_them` in `tests/test_replica_early_exits.py` is expected to fail. Its mark is not strict, since the choice of donor may matter.

**Cost.** None known.
