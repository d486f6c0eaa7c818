# The 7,001st shared array ejected its rank

Status: fixed

**How it showed.** A rank that kept calling `comm.empty` was sent away by its agent, and no document gave the limit.

**Cause.** Only the agent counted a rank's segments, and it took one too many for a broken client.

**Fix.** The rank counts them too. One too many raises `OutOfMemory`, which names the limit and the remedy, and the rank stays in the job.

**Test.** `test_one_shared_array_too_many_is_an_error_and_the_rank_stays` in `tests/test_shared_memory.py`.

**Cost.** The limit of 7,000 arrays at once remains.

**Attempts to break it.** An independent check only ran its tests again.
