# `close()` after SIGTERM did not save a state that has a clock in it

**Found by** an independent check of the latest fixes. It was a regression.

**How it showed.** The last commit was lost, and the rank said so.

**Cause.** `close()` took any change of the bytes since the commit for [an export's](Z3-an-export-becomes-the-checkpoint.md).

**Fix.** `save` runs twice at a commit that follows a notice. If the two differ, `close()` compares nothing and saves, as in 0.1.0.

**Cost.** One more `save` for each such commit. Such a state has no guard against an export before `close()`, as in 0.1.0.

**What is left.** A count that is kept after the block, or a coarse clock, still loses that one commit: `folders/close_skips_a_state_with_a_count_kept_after_the_block.py`, expected to fail. Its bytes change just as an export's do, and to save those gives a wrong model, which is worse.

**Test.** `tests/reproducers/folders/close_skips_a_state_that_has_a_clock_in_it.py`.
