# The extra wait for a late `update` crashed right loops, or let them save a wrong checkpoint

Status: fixed

**How it showed.** An independent check attacked [the extra wait](late-update-comes-after-the-loops-test.md) with loops that count by their state and catch an error from leaving a block. Each was right at 64d2354.

1. A handler called `comm.abort()`, and then set an event or joined another job. The loop raised `Closed` as it ended, outside its `try`. A generator's loop that catches `NoQuorum` got that at its `yield`.
2. After Ctrl-C had ended the wait, and the handler had set an event, the loop waited for another `timeout`.
3. An `update` raised half-way. The error was kept for the next block, so the line after the `try` saved half an update.
4. A handler copied the state, and the next line saved the copy with a count that was one too high.
5. A handler changed an input that can't be put back, and the next pass would have undone that. The rank lost its state.
6. `update` ran inside a trace function. By PyTorch's source, `torch.compile` does nothing there from Python 3.12, so that rank could get other bits. That was read, and not run.

**Cause.** The wait treated every error but `Timeout` as one of `update`, and ran whatever the handler had done.

**Fix.** In `python/driftsum/_catch_up.py`. The library's own errors are raised only by a block, and those of `update` at once. There is no extra wait after Ctrl-C, once an input of `update` has changed,
or if a handler in the loop assigns the result of a call or an attribute, which may be a copy. The wait runs under `sys.call_tracing`.

**Test.** `tests/test_late_update_extra_wait.py`. Its first seven tests fail without the fix, and pass at 64d2354.

**Cost.** The loops that no longer wait [may make one iteration too many](late-update-reads-what-no-snapshot-covers.md), as before. An error of `update` in the extra wait is raised after the `try`, so that handler can't catch it.
[Some harm remains](extra-wait-delays-a-loop.md).

**Attempts to break it.** An independent check found [three loops that the rules missed](extra-wait-comes-between-a-copy-and-its-count.md). It read the handling of errors and of Ctrl-C, and found nothing beyond the cost above.
