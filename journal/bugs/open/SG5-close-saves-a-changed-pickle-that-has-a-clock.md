# After SIGTERM, `close()` saves a changed pickle or array that has a clock in it

**Found by** the fix of [SG3](../fixed/SG3-a-clock-lets-a-changed-state-be-saved.md), of which it is the rest. d2df974d's `close()` compares nothing at all.

**How it shows.** `save` gives one pickle or array, with a place and a clock that is kept after the block. The program moves its place after its loop, and closes. The next launch skips batches.

**Cause.** The clock excuses its block of 4 KiB. The library can't see the values in such bytes.

**Attempts.** To excuse no block at `close()` brings [SV5](../fixed/SV5-close-skips-a-state-with-a-clock.md) back. To excuse single bytes would lose the last commit whenever a clock carries into a byte that was steady. Neither was built.

**Test.** `tests/reproducers/core/close_saves_a_changed_pickle_that_has_a_clock.py`, an expected failure.
