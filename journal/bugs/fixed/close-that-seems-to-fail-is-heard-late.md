# Peers hear of a close only at the exit if the rank wrongly seems to be failing

Status: fixed

**Fixed** by [letting the exit code say who has finished](../../design/only-an-exit-code-finishes.md). Nothing guesses any more. Where something restarts ranks, the rule is that peers hear at the exit, and elsewhere they hear at once. The tests are in `tests/api/test_closing.py`.

**How it showed.** A rank closed during an exception, did not fail, and waited for a peer. The peer got `Timeout`, and not `TooManyMissing` within a second. A rank that doesn't wait delays the error until its exit. [The cases in which the exception is absorbed](close-during-an-absorbed-error-is-heard-late.md) are fixed. These remain:

- The handler would raise it again, but leaves by a function that calls `sys.exit(0)`, and an exit handler waits.
- Under `driftsum run`, the program ends by `sys.exit(0)` within half a second of the close, and waits in an exit handler.
- The exception is absorbed, but the program keeps a reference to it, or is handling another for as long as it waits.

**Cause.** [The fix for slow exits](slow-exit-after-a-close-ends-the-job.md) waits for the exit code with no limit if the process seems to be failing. Bytecode doesn't show what a called function or C code will do, and
`atexit` can't tell `sys.exit(0)` from `sys.exit(3)`.

**Fix.** None was built for these. That fix stays, since it prevents the loss of the job's state, and this is a delay. Python has freed the `SystemExit` before the first exit handler runs, and raises no audit event for it.
To see its code we would have to replace `sys.exit`, or trace the rest of the program. Call `close()` after the handler, or use a `with` block.

**Test.** `test_peers_hear_at_once_of_a_close_before_an_exit_with_0_that_waits_for_them` in `tests/test_slow_exits.py` is expected to fail.

**Cost.** No sum is wrong, and no state is lost.
