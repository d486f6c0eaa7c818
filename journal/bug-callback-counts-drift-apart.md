# A callback's call is refused if the ranks have attached its function unequally often, while another callback is pending

Status: open

**How it showed.** An independent check had rank 0 use a callback once in a group of its own. Then both ranks made an all-reduce from that function, while an earlier callback had yet to run. Both got `Mismatch`.

**Cause.** [A callback is named](bug-late-callback-meets-a-later-call.md) by its function, and by how often that has been attached. The count starts anew only at the start and end of an iteration. So by reading,
a rank that has skipped steps by `rejoin()`, or has replaced another, differs too in a job without iterations.

**Fix.** None found. Without the count, two buckets that have the same callback could be summed with each other. A count of only the pending callbacks would depend on timing, and `rejoin()` is no point that all ranks pass.
The comparison stays, since without it a sum can be wrong in silence.

**Test.** `test_one_rank_may_have_used_a_callback_more_often_while_another_is_pending` in `tests/test_torch_callbacks.py`, which is expected to fail.
