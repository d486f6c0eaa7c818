# One host that is short of memory ends all ranks

Status: open

**Found by** an independent check of the core and memory limits.

**How it shows.** A host of three is repaired, and has too little memory for the job's sum. `max_missing` covers it, and the job was going on without it. But its `OutOfMemory` is raised in the healthy ranks' blocks too, so they end, unsaved. In the control it has enough memory.

**Cause,** from reading: `Fault::OutOfMemory` (`crates/protocol/src/collective/transfer/mod.rs:150`, `client/failure.rs:173`) reaches every rank as a mistake of the program's. The block absorbs only `Aborted` and `AgentLost` (`python/driftsum/_iteration.py:100`, `Error::ends_attempt`), and the abort is counted. - **Fix.** In an attempt, treat it as a fault of that host: its ranks resign, the others get an uncounted `Aborted`. Raise it only where every replica is short, and save first.

**Test.** `tests/reproducers/core/one_host_short_of_memory_ends_every_rank.py`, expected to fail.
