# A suspended job timed out as it woke

**Found by** an independent check of the promises under faults.

**How it showed.** After a stop of all processes for longer than `timeout`, every rank raised at once.

**Cause.** Deadlines counted the time in which the waiting process was itself stopped.

**Fix.** `crates/driftsum/src/clock.rs` skips any gap of over 3 s between two readings. Every wait of the library for its agent uses it. The agent's `--hang-timeout` and `--give-up-after` still count such time.

**Test.** Its reproducer, and the clock's unit test.

**Cost.** A few atomic operations for each reading of the time.
