# A replacement trains with the body of a loop that the job has left by an exception

Status: open

**How it showed.** All ranks ended `replica.run(5, first)` by an exception, and went on to `replica.run(5, second)`. A replacement ran `first`, and its gradients went into every average, with no error.

**Cause.** It is what is left of [the bug with `break`](bug-a-replacement-trains-in-a-loop-that-was-left.md). A donor looks just the same if it has run out of memory, and is trying again from a handler.
A rank that it heals must then stay in its loop: if it passed the loop, it would pass the handler too. Also open are a `break` out of an iterator that is kept in a variable, and two loops that have both the count and the line in common.

**Fix.** None. We built one that passed every loop which was left early, but for a `run` that is followed by the same count. A replacement then ended its training too soon in a right script, `test_a_rank_may_fall_back_to_another_loop_after_an_error_of_its_own`.
To ask whether all ranks have left would mend that script, but not one in which all run out of memory. That was not built. Use `break`, or make a new `Replica` for the second loop.

**Test.** `test_a_replacement_passes_a_loop_that_the_job_has_left_early` in `tests/test_replica_early_exits.py`, whose second case is expected to fail.

**Cost.** None known.
