# A later call took the memory that was reserved for waiting partial sums, and the agent died

Status: fixed

**How it showed.** Sums waited for a late rank, under a limit on addresses. A rank then kept the results of all-gathers until it got `OutOfMemory`. When the partial sums arrived, an
allocation failed, and the agent died. No sum was wrong.

**Cause.** Only a sum checked [the reservation](late-rank-overruns-memory.md). The check for a result's room didn't know of it.

**Fix.** Every result must leave the reserved room free, as memory and as addresses, and its usual margin of up to 128 MiB besides.

**Test.** `test_a_call_of_another_kind_leaves_the_room_of_waiting_frames_alone` in `tests/test_shared_memory.py`. It limits addresses. No real limit on memory was tried.

**Cost.** Where memory is tight, a call that is made while large sums are under way may get `OutOfMemory` sooner.

**Attempts to break it.** An independent check read the fix and reran its test, and found nothing.
