# In C, freeing an iteration whose commit had timed out threw the rank's state away

Status: fixed

**How it showed.** A loop freed its iteration after `DRIFTSUM_TIMEOUT`, and began another. After a pause of 7 s with a `timeout` of 4, all
ranks got `DRIFTSUM_STATE_LOST`.

**Cause.** A rank that has voted can't abort, so freeing made it count as crashed. The header said only that it aborts.

**Fix.** The vote is kept, and the next `driftsum_iteration_begin` waits for it and runs `update`. It then returns `DRIFTSUM_TIMEOUT` once
more, so that the loop looks at its count. A late update must not be a wrong one, so it runs only if the attempt's results are unchanged and
its context is known to be alive. [Otherwise](bug-freed-vote-with-a-cleared-sum-loses-the-state.md) the rank counts as crashed, as before.

**Test.** `test_freeing_an_iteration_whose_commit_has_timed_out_keeps_the_state` and
`test_a_late_update_never_reads_a_sum_that_has_been_cleared` in `tests/test_c.py`.

**Cost.** Each call in a block notes its result's address. A program that changes some other input of `update` before it begins again now
gets [a wrong update](bug-late-update-reads-what-no-snapshot-covers.md), where it used to load a peer's state or lose its own. The header
warns of that.
