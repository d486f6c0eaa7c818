# A callback's call is refused if the ranks have attached its function unequally often, while an earlier callback of that function is pending

Status: open

**How it showed.** This is what is left of [counts that drift apart](bug-callback-counts-drift-apart.md). Rank 0 has used a function once more than rank 1. Both attach it twice, and the second callback makes a call before the first has run. Both get `Mismatch`. No sum is wrong.

**Cause.** The ranks see the same as when two buckets are about to be summed with each other: one function, different counts, and an earlier callback of that function pending.

**Fix.** None was built. A count of only the pending callbacks depends on timing, and would refuse programs that work today. Counting from the group's last step would help a rank that has rejoined, but would refuse ranks that attach on different sides of a call.

**Test.** `test_one_rank_may_have_used_a_callback_more_often_while_its_twin_is_pending` in `tests/test_torch_callbacks.py`, which is expected to fail.

**Cost.** None known.
