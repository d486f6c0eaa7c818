# A rank under `ulimit -v` retries for ever

Status: open

**Found by** an independent check of the core and memory limits.

**How it shows.** One rank runs under `ulimit -v`, with room for six times its gradient. Its agent has no limit. The agent puts the result in a segment of eight times that size, which the rank can't map. The rank takes that for a lost agent, which the block absorbs. So the job retries for ever, with no error. In the control the rank has room for that segment.

**Cause,** from reading: The agent sizes a segment for eight results by its *own* limit (`crates/agent/src/memory/results.rs:26`). The rank's failed `mmap` (`crates/driftsum/src/agent_channel.rs:329`) becomes `AgentLost` (`session/pump.rs:51`), which the block absorbs unprinted and uncounted. - **Fix.** Have ranks state their limit in the hello. Report a failed mapping as what it is. Print, and bound, attempts that lose a live agent again and again.

**Test.** `tests/reproducers/core/rank_under_ulimit_v_retries_for_ever_in_silence.py`, expected to fail.

**Tried.** A rank that could not map a segment mapped each result by itself. The reproducer still retried for ever, for a reason that was not traced, so that change was dropped.
