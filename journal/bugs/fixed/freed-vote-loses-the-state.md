# In C, freeing an iteration whose commit has timed out throws the rank's state away

Status: fixed

**How it showed.** A loop freed its iteration after `DRIFTSUM_TIMEOUT`, and began another. After a pause of 7 s with a `timeout` of 4, all
ranks got `DRIFTSUM_STATE_LOST`. No answer was wrong, and each rank's memory still held the state of the iteration before.

**Cause.** A rank that had voted could not abort, so freeing made it count as crashed, even if the attempt had not committed.

**Fix.** Freeing now withdraws the vote: the rank asks for a view change, and keeps its state unless the cut shows a commit. An agent that wakes from a
pause and finds both the vote and its withdrawal skips the vote. For that it must read them in one turn, so a rank that has voted stops sending reminders
to an agent that doesn't read. No `update` runs late. [If the agents had every vote already](freed-vote-commits-all-the-same.md), the state is still lost.

A Python rank withdraws its vote too, if it finds that its late `update` can't run. It does so only in its first try at an iteration, so that a peer
which is always slow can't cause `TooManyAborts`.

**Test.** In `tests/test_c.py`, `test_freeing_an_iteration_whose_commit_has_timed_out_keeps_the_state` and
`test_a_loop_that_clears_its_sum_after_a_timeout_keeps_the_state`. `dropping_an_iteration_whose_commit_has_failed_aborts_it` in
`crates/cli/tests/rust_api.rs`, and `test_a_rank_whose_update_can_no_longer_run_withdraws_its_vote` in `tests/test_late_updates.py`.

**Cost.** An agent now takes an abort after a vote; no message has changed. A withdrawal counts among the five aborts of an iteration, where a crash did not.

**Attempts to break it.** An earlier fix ran `update` late. An independent check broke it with a loop that clears its learning rate before each attempt:
the weight ended at 2 where 3 is right, with no error. So that fix was undone, and `test_no_update_runs_late_on_inputs_that_the_program_has_changed`
keeps it out.

Another check attacked the withdrawal, and found nothing. The model checker had not explored it, and now does: 2.5 million states, with a second fault, with
calls outside iterations, or with another library. It catches a rank that doesn't wait for the outcome. It doesn't drive the client's own resigning or the agent's
skipping of a vote, which were read. Three runs of two replicas of two ranks, two of them with `agree=`, had 40 withdrawals that raced with a slow peer's vote.
Some came in time and some too late, and every state was right.
