# A frozen rank with a posted receive was never dropped

Status: fixed

**How it showed.** One of six ranks posted a receive and was stopped. The job waited until `timeout`.

**Cause.** Any unanswered call excused a late rank.

**Fix.** A rank is excused only while it says that its program waits: see [frozen ranks](../../design/frozen-ranks.md). The independent check's case now drops it
after `patience`.

**Test.** `test_a_rank_with_a_posted_receive_is_dropped` in `tests/test_stalls.py`, and the mutation `excuse-a-frozen-rank`.

**Cost.** One message to the agent every 100 ms while a rank waits. A program that hangs, without being stopped, is still excused by an unfinished
callback or PyTorch collective.

**Attempts to break it.** None aimed at this fix. An independent check ran 37,500 fresh seeds across all families of the simulator, and none failed.
