# A replacement trains with the body of a loop that the job has left by an exception

Status: fixed

**Fixed** by [the contract](../../design/a-contract-in-place-of-guesses.md). A loop is known by its arguments, and one that an exception has led to is refused. An exception that leaves a `for` loop and is caught counts as a `break`. The tests are in `tests/replica/test_early_exits.py`.

**How it showed.** All ranks ended `replica.run(5, first)` by an exception, and went on to `replica.run(5, second)`. A replacement ran `first`, and its gradients went into every average, with no error.

**Cause.** It is what is left of [the bug with `break`](a-replacement-trains-in-a-loop-that-was-left.md). A donor looks just the same if it has run out of memory, and is trying again from a handler.
A rank that it heals must then stay in its loop: if it passed the loop, it would pass the handler too. Also open are a `break` out of an iterator that is kept in a variable, and two loops that have both the count and the line in common.

**Fix.** In part. An exception now counts as a `break` if the source shows that a process which skips the first loop comes to the second, and misses nothing. So both must be in one function, the second must be under no condition, the first must be last in its `try` or `with`, and a handler may only log.
Otherwise, if the loop was a `run`, the exception counts too, and the state carries a description of it. A replacement's `run` raises a copy, and so takes the job's way through the handler, whatever that is. No source is read for this. As with `break`, an exception doesn't count once another rank has committed in that loop since. A second try of the same loop never counts.

The rest is open:

- **A `for` loop**, if the second loop is in a handler, behind a flag or in another function, or the script has no source. Python shows a generator no exception, so there is none to copy. Inside a handler `sys.exc_info()` would give it. We didn't build that, since such a handler often reads the loop's variable, which a replacement has never set. We did build a form that passed every loop which was left early. A replacement then ended its training too soon in a right script, `test_a_rank_may_fall_back_to_another_loop_after_an_error_of_its_own`.
- **An exception that can't be copied**: an `ExceptionGroup`, or one that is no `Exception`, such as `KeyboardInterrupt`.
- **Two loops with one count and one line.** A replacement joins the first of them. If it passed as many as the job has left, it would run the `else` of a `for` that the job left by `break`, and end a script that tries until that is reached.

Nor can bodies of different loops simply be refused. The two cases of `test_all_ranks_may_go_to_a_loop_that_only_an_error_leads_to` differ only in a loss, and one is right. Use `run` or `break`, or make a new `Replica` for the second loop.

**Test.** In `tests/test_replica_early_exits.py`, `test_a_replacement_passes_a_loop_that_the_job_has_left_early` and `test_a_replacement_passes_a_for_loop_that_an_error_has_ended` show the first part. `test_all_ranks_may_go_to_a_loop_that_only_an_error_leads_to` and `test_a_replacement_follows_the_job_into_the_handler_of_an_error` show the second, and `test_a_replacement_raises_no_error_that_only_its_donor_has_had` its limit. `test_a_replacement_follows_the_job_from_a_for_loop_to_one_that_only_an_error_leads_to` is expected to fail.

**Cost.** The script's file is parsed when a loop follows one that an exception has ended. A replacement now runs the handler, without having run the body. If the handler needs a variable that the body sets, or a part of the exception that isn't plain data, it fails there with an error, even where both loops have the same loss.

**Attempts to break it.** An independent check reran three scripts that had broken the earlier form, and they pass. It saw by reading that a replacement would run what the exception had skipped after the loop. Hence the rule that the loop is last.
Another killed and replaced a rank in two more scripts. In one, a single rank had errors of its own and went on to a second loop, twice. In the other, all left two loops in a row by exceptions. Both ended with the bits of an undisturbed run.
A third attacked the copy. One rank's own `OutOfMemoryError`, followed by the same loop or by one in the handler, did no harm, with a kill in that loop or the next. By reading, a peer can make a rank import nothing: it chooses only among the exception classes that are loaded, and `__new__` alone is called.
It found that [an exception from `on_commit` was missed](a-replacement-misses-an-error-from-on-commit.md) and that [a quantized tensor ended the donor](a-quantized-tensor-in-an-error-kills-the-donor.md), which are fixed. It also confirmed that [a replacement can fail in a handler](a-replacement-fails-in-a-handler.md) of a script that had been right.
A fourth found that no copy is made of an exception that holds a nested tensor, so the replacement stays in the first loop. `test_a_replacement_follows_an_error_that_holds_a_nested_tensor` is expected to fail.
