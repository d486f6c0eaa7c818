# A replacement trains with the body of a loop that the job has left by an exception

Status: open

**How it showed.** All ranks ended `replica.run(5, first)` by an exception, and went on to `replica.run(5, second)`. A replacement ran `first`, and its gradients went into every average, with no error.

**Cause.** It is what is left of [the bug with `break`](bug-a-replacement-trains-in-a-loop-that-was-left.md). A donor looks just the same if it has run out of memory, and is trying again from a handler.
A rank that it heals must then stay in its loop: if it passed the loop, it would pass the handler too. Also open are a `break` out of an iterator that is kept in a variable, and two loops that have both the count and the line in common.

**Fix.** In part. An exception now counts as a `break` if the source shows that a process which skips the first loop comes to the second, and misses nothing. So both must be in one function, the second must be under no condition, the first must be last in its `try` or `with`, and a handler may only log.
The rest is open: a second loop in a handler, behind a flag or in another function, and a script without source. We built a form that passed every loop which was left early. A replacement then ended its training too soon in a right script, `test_a_rank_may_fall_back_to_another_loop_after_an_error_of_its_own`.
Nor can bodies of different loops simply be refused. The two cases of `test_all_ranks_may_go_to_a_loop_that_only_an_error_leads_to` differ only in a loss, and one is right. Use `break`, or make a new `Replica` for the second loop.

**Test.** In `tests/test_replica_early_exits.py`, `test_a_replacement_passes_a_loop_that_the_job_has_left_early` and `test_a_replacement_passes_a_for_loop_that_an_error_has_ended` show what is fixed. The second case of `test_all_ranks_may_go_to_a_loop_that_only_an_error_leads_to` is expected to fail.

**Cost.** The script's file is parsed when a loop follows one that an exception has ended.

**Attempts to break it.** An independent check reran three scripts that had broken the earlier form, and they pass. It saw by reading that a replacement would run what the exception had skipped after the loop. Hence the rule that the loop is last.
Another killed and replaced a rank in two more scripts. In one, a single rank had errors of its own and went on to a second loop, twice. In the other, all left two loops in a row by exceptions. Both ended with the bits of an undisturbed run.
