# The extra wait for a late `update` delays a loop that gives up, or that would end the stall

Status: fixed

**Fixed** by [waiting for a vote's outcome](../../design/a-vote-is-not-the-callers.md). No `update` is late, and no vote outlasts its block. The tests are in `tests/api/test_votes.py` and `tests/test_c.py`.

**How it showed.** An independent check paused the agent, with a `timeout` of 2 s, under loops that count by their state and catch the `Timeout`.

- One that ends by a call, such as `time.time() < deadline`, ended after 4.5 s, and not 2.5 s. So did one whose line after the `try` woke the agent. `stop.is_set()` is such a call too.
- Ctrl-C ends the extra wait, but is raised only by the next block, or as the loop ends. The rest of that pass runs first.

Two wrong results remain of [those that are mostly fixed](extra-wait-comes-between-a-copy-and-its-count.md). A copy of the state that only a call keeps, as in `copy.update(vars(model))`, is older than the count on the line after the `try`.
And if `update` reads a file by a library whose names don't say so, and the handler changes that file, the count that `update` has raised may end the loop on a wrong state, with only a warning.
Any call may do either. To wait only where there is none would leave out nearly every loop.

**Cause.** [The extra wait](late-update-comes-after-the-loops-test.md) comes before the loop's next line, and may not evaluate a call to see whether the loop would end.

**Fix.** A wait just before the loop's test was built. It let the lines in between end the stall. But they never saw the last update, so a loop that extends its budget there made two iterations of four. It was not kept.
The extra wait stays, since without it far more loops commit an iteration too many. Give up by `break`, `raise` or a plain flag, end the stall and save in the handler, or loop on `comm.committed`.

**Test.** `test_a_loop_that_gives_up_by_an_event_does_not_wait_again` in `tests/test_late_update_extra_wait.py` is expected to fail, as are one for the copy and one for the file.

**Cost.** One more `timeout` at most, for each late vote.
