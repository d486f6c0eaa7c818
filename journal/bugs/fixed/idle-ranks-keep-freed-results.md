# The memory of old results stayed in use for as long as the ranks were idle

Status: fixed

**How it showed.** `python -m testing.checks.hoarders FOLDER 102 --seconds 30` ends with 130 idle seconds. The agents had then unmapped all of their results, but the ranks
of each host still mapped 54 to 146 MiB of them. After one sum of 256 MiB, all 256 stayed until the ranks' next call. [The agent's page](../../../docs/internals/agent.md#memory) says that a segment is freed after a minute or two without use.

**Cause.** The agent tells its ranks to unmap a segment that it frees. But a rank read its socket only while a call was under way, and the pages last as long as anyone maps them.
The agent can't take them away, since the segment is sealed against that. Likewise an idle rank never said that it had dropped a borrowed result, and kept its copies of old inputs.

**Fix.** Each communicator has a thread that wakes once a second (`session/sweeper.rs`). It reads what the agent has sent, and unmaps the freed segments. It frees copies of inputs that have been unused for a minute,
and tells the agent of what the program has dropped. A borrowed result has its own reference to its segment, so one that is still held stays valid.

The thread acts on no notice. Those, and the agent's death, are kept in order for the program's next call, which therefore sees what it saw before. The thread skips whatever another thread has locked,
sends nothing while a vote is open or the agent isn't reading, and has all signals blocked. `close()` ends it.

**Test.** In `tests/test_shared_memory.py`: `test_an_idle_rank_lets_go_of_a_segment_that_its_agent_has_freed`, `test_an_idle_rank_gives_a_borrowed_result_back_once_it_is_dropped_and_no_sooner`
and `test_the_thread_that_frees_memory_takes_no_signal_and_ends_with_the_communicator`. All three fail without the fix, and none times the second. In Rust: `reading_ahead_unmaps_only_what_no_notice_needs_and_loses_nothing`
and `only_slabs_that_no_call_has_used_for_long_are_idle`. Seed 102 of `hoarders` then passed. A later run of it failed by [the agent's heap](idle-agent-keeps-its-freed-heap.md), with all results freed.

**Cost.** One more thread in every rank, for which glibc may reserve 64 MiB of addresses. From Python 3.12 on, `os.fork()` gives a `DeprecationWarning` in a process with several threads, which a rank now always is.
A result that comes after its call has timed out stays until the program's next call or wait.
A rank can no longer call `unshare(CLONE_NEWUSER)`, which Linux allows only to a single thread. It must do so before `init`.

**Attempts to break it.** An independent check built the library with a sweep every 0.3 ms, and with copies of inputs kept for 20 ms. On that build 158 tests of borrowing, waiting, leaving, rejoining and iterations passed,
and so did 135 of stalls, wrongful drops, failed calls and closing. Seeds 1502, 1503 and 1905 of `testing.checks` (kills, pauses, interrupts and timeouts) found no violation. Two ranks made 1,500 sums with
timeouts and held results, and forked 3,000 times each, with no hang and no wrong value. Some of the children began jobs of their own.

On the ordinary build, `sigwait`, `setgid` and an exit without a close worked in C, and a close took about 1 ms. Under `ulimit -v` the thread took 2 MiB, and 64 more only where about 130 were free. Nothing crashed with as little as 1 MiB to spare.
A limit on the number of threads was not tried. The check found [one bug](a-program-outlives-its-last-thread.md), which is fixed.
