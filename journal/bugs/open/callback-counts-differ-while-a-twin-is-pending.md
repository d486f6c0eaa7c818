# A callback's call is refused if the ranks have attached its function unequally often, while an earlier callback of that function is pending

Status: open

**How it showed.** This is what is left of [counts that drift apart](../fixed/callback-counts-drift-apart.md). Rank 0 has used a function once more than rank 1. Both attach it twice, and the second callback makes a call before the first has run. Both get `Mismatch`. No sum is wrong.

**Cause.** The ranks see the same as when two buckets are about to be summed with each other: one function, different counts, and an earlier callback of that function pending.

**Fix.** None is possible without risking a wrong sum. Take a second program, in which both ranks attach one function three times: A makes no call, B sums one tensor, and C another.
On rank 0, A has run and B is pending when C calls. On rank 1, A is pending when B calls. To pair those calls would sum the two tensors with each other.

Up to the call, each rank has done exactly what it does in the program above, where to pair them is right. The two differ only in what the pending callbacks will do, and in what rank 1 will attach later.
Waiting doesn't tell them apart, since a pending callback may itself be waiting for the call. Nor do the callbacks' arguments, which may rightly differ between ranks. So a rule that accepts the first program gives the second a wrong sum.

A count of only the pending callbacks depends on timing, and would refuse programs that work today. Counting from the group's last step would help a rank that has rejoined, but would refuse ranks that attach on different sides of a call.

**Test.** `test_one_rank_may_have_used_a_callback_more_often_while_its_twin_is_pending` in `tests/backend/test_torch_callbacks.py`, which is expected to fail.
`test_twins_that_look_like_those_of_the_last_test_are_never_summed_with_each_other` is the second program, and must keep passing.

**Cost.** None known.
