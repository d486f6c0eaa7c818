# The agent panicked when it ran out of addresses, where `OutOfMemory` was promised

Status: fixed

**How it showed.** Under `ulimit -v`, a burst of calls killed the agent. With the fix, its ranks get `OutOfMemory`.

**Cause.** A small result gets its address when its first bytes come, which is too late to refuse the call, and that mapping was assumed never to
fail.

**Fix.** A call makes sure that there are addresses for its result, and workers and frames leave a margin. See [idle-spells](../../design/idle-spells.md).

**Test.** `test_an_agent_that_runs_out_of_addresses_fails_calls_and_goes_on` and the tests after it in `tests/test_shared_memory.py`.

**Cost.** The agent's threads share at most 8 heaps. Messages for a view that has yet to arrive are still bounded only by 4 GiB.

**Attempts to break it.** An independent check only ran its tests again.
