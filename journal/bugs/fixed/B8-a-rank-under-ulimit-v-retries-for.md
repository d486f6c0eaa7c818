# A rank under `ulimit -v` retried for ever

Status: fixed

**Found by** an independent check of the core and memory limits.

**How it showed.** One rank had room for six times its gradient, and its agent had no limit. The job retried for ever, with no error.

**Cause.** The agent sized a segment for eight results, by its *own* limit. The rank took its failed `mmap` for a lost agent, which an iteration absorbs.

**Fix.** Before it makes a segment, the agent reads each rank's limit from `/proc`. If any has one, the segment is no larger than the results need. If a rank of the call can't map even that, the call gets `OutOfMemory`.

**What lost.** A rank that could not map a segment mapped each result by itself, and the reproducer still retried for ever. A limit in the rank's hello would miss one that the program sets later.

**Test.** `tests/reproducers/core/rank_under_ulimit_v_retries_for_ever_in_silence.py`, and `results_fit_the_addresses_that_a_rank_has_left_or_are_refused`.

**Cost.** One read of `/proc` for each local rank when a segment is made, and none in a steady step. An agent can't see the limit of a rank in another process namespace.
