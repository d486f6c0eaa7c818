# In C, freeing an iteration whose commit has timed out throws the rank's state away

Status: open

**How it showed.** A loop freed its iteration after `DRIFTSUM_TIMEOUT`, and began another. After a pause of 7 s with a `timeout` of 4, all
ranks got `DRIFTSUM_STATE_LOST`. No answer is wrong, and each rank's memory still holds the state of the iteration before.

**Cause.** A rank that has voted can't abort, so freeing makes it count as crashed. The header said only that it aborts.

**Fix.** One was made, and undone. It kept the vote, and the next `driftsum_iteration_begin` ran `update` late if the attempt's results were
unchanged. No safe one is known: the program has run since the timeout, and a library can't tell what a C function reads, or whether that
memory still exists. Only the program knows, and it says so by calling `driftsum_iteration_commit` again. The header now tells it to.

**Test.** In `tests/test_c.py`, `test_freeing_an_iteration_whose_commit_has_timed_out_keeps_the_state` and
`test_a_loop_that_clears_its_sum_after_a_timeout_keeps_the_state` are expected to fail.
`test_committing_again_after_a_timeout_keeps_the_state` shows the way round it.

**Cost.** None known.

**Attempts to break it.** An independent check broke the fix with a loop that clears its learning rate before each attempt. The weight ended
at 2 where 3 is right, with no error. That is worse than a state that is reported lost, so the fix was undone.
`test_no_update_runs_late_on_inputs_that_the_program_has_changed` keeps it out.
