# In C, a rank that frees a timed-out iteration and clears its sum still loses its state

Status: open

**How it showed.** This is what remains of [the freed vote](bug-freed-vote-loses-the-state.md). The same holds if a result was borrowed, or
if `update` has a context of its own. If every holder of a shard does this, all get `DRIFTSUM_STATE_LOST`. No answer is wrong.

**Cause.** The iteration has committed, but what `update` needs may be gone. The library can't write the sum back, or follow the context,
since the program may have freed either.

**Fix.** None is safe while the program owns that memory. Call `driftsum_iteration_commit` again instead, which always works.

**Test.** `test_a_loop_that_clears_its_sum_after_a_timeout_keeps_the_state` in `tests/test_c.py` is expected to fail.

**Cost.** None known.
