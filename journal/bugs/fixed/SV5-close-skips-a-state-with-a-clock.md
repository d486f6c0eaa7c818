# `close()` after SIGTERM did not save a state that has a clock in it

Superseded: [no changed byte is excused any more](SG5-close-saves-a-changed-pickle-that-has-a-clock.md), and such a program calls `save_now()`.

**Found by** an independent check of the latest fixes. It was a regression.

**How it showed.** The last commit was lost, and the rank said so.

**Cause.** `close()` took any change of the bytes since the commit for [an export's](Z3-an-export-becomes-the-checkpoint.md).

**Fix.** `save` runs twice at a commit that follows a notice. If the two differ, `close()` compares nothing and saves, as in 0.1.0.

**Cost.** One more `save` for each such commit. Such a state has no guard against an export before `close()`, as in 0.1.0.

**Second fix.** A count that is kept after the block still lost the last commit. Such bytes change before every entry, and an export's only once. So after a notice the rank compares each commit's state with the next entry's, in blocks of 4 KiB, and leaves the blocks that differ out of its last comparison.
The other blocks keep their guard, also beside a clock. `save` still runs twice for each such commit. Its tests are `folders/close_skips_a_state_with_a_count_kept_after_the_block.py`, and the test of a count in `tests/launcher/test_notice_saves.py`.

**Test.** `tests/reproducers/folders/close_skips_a_state_that_has_a_clock_in_it.py`.
