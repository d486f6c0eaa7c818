# A callback's call was refused if the ranks had attached its function unequally often, while another callback was pending

Status: fixed

**How it showed.** An independent check had rank 0 use a callback once in a group of its own. Then both ranks made an all-reduce from that function, while an earlier callback had yet to run. Both got `Mismatch`.
So did all ranks of a job without iterations, once one of them had skipped steps by `rejoin()`, or had replaced another. This came with the fix for late callbacks, and was in no release.

**Cause.** [A callback was named](late-callback-meets-a-later-call.md) by its function, and by how often that had been attached. The count starts anew only at the start and end of an iteration.

**Fix.** The count only serves to tell apart *twins*, which are callbacks of one function, as for two buckets. So an origin now has the function and the count apart, each with a flag of its own.
The functions must agree if any rank has an earlier callback pending. The counts must agree only if that callback is a twin of the caller, or of a callback that has attached the caller.

That is enough. Two twins' calls can share a step only if, in that step or an earlier one, some rank's call has overtaken a twin. That rank sets the flag, and the step is skipped. Nothing is refused that was accepted before.
[With a twin pending](../open/callback-counts-differ-while-a-twin-is-pending.md), unequal counts are still refused.

**Test.** In `tests/backend/test_torch_callbacks.py`: `test_one_rank_may_have_used_a_callback_more_often_while_another_is_pending` and `test_a_rank_that_has_missed_steps_may_call_from_a_callback_again`.
`test_two_callbacks_of_one_function_are_never_summed_with_each_other` holds what must still be refused.

**Cost.** The wire's version rises, and a frame whose call is from a callback has up to 3 bytes more. `Origin` has two new fields. Twins are numbered modulo 65,535.

**Attempts to break it.** Read only. An independent check went through the orders in which twins and their nested callbacks can overtake each other. It found none that pairs calls wrongly without a flag, unless two twins get the same number.
That takes a callback that attaches one function over 1,021 times, or 65,535 twins that are pending at once.
