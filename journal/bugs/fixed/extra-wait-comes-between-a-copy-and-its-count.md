# The extra wait for a late `update` let a loop save a copy with a wrong count, or end on a wrong update

Status: fixed

**How it showed.** An independent check ran three loops that count by their state and catch the `Timeout` from leaving a block.

1. A function held the block and returned a copy of the state, from its handler or after it. The loop saved that with a count that was one too high.
2. So did a loop whose handler copied a plain variable, as in `copy = weight`.
3. A handler cleared a file that `update` reads. The last update was wrong, and the count that it had raised ended the loop, with only a warning.

**Cause.** [The extra wait](late-update-comes-after-the-loops-test.md) looked for copies only in the loop's own handlers, and only for calls and attributes. And a changed file shows only once `update` has run, after which it takes a block to fetch a right state.

**Fix.** In `python/driftsum/_catch_up.py`, there is no extra wait in two more cases. One is that a line between the block and the wait, in any function, assigns or returns a value that names an input of `update`.
The other is that the code of `update` has a name with a word such as `open`, `read` or `load` in it.

**Test.** In `tests/test_late_update_extra_wait.py`: the two named `..._is_saved_with_its_own_count` of a called function and of a variable, and `test_a_loop_does_not_end_on_an_update_that_has_read_a_changed_file`.

**Cost.** The loops that no longer wait [may make one iteration too many](late-update-reads-what-no-snapshot-covers.md), as they did before there was an extra wait. That includes one whose `update` only opens a log.
Both rules go by names, so [some cases remain](extra-wait-delays-a-loop.md).

**Attempts to break it.** An independent check read the two rules, which only leave out a wait. With them in place, [its loops under real pauses](a-checkpoint-passes-for-the-loops-test.md) made the right number of iterations. It tried no `update` that reads a file.
