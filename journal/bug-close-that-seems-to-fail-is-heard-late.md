# Peers hear of a close only at the exit if the rank wrongly seems to be failing

Status: open

**How it showed.** A rank closed during an exception, did not fail, and waited for a peer. The peer got `Timeout`, and not `TooManyMissing` within a second. A rank that doesn't wait delays the error until its exit. It takes one of these:

- The exception leaves `finally: comm.close()`, and C code absorbs it: `hasattr`, iteration by `__getitem__`, or a callback of `ctypes`, `weakref` or the garbage collector.
- The handler would raise it again, but leaves by an inner `try`, or by a function that calls `sys.exit(0)`.
- Under `driftsum run`, the program ends by `sys.exit(0)` within half a second of the close, and waits in an exit handler.

**Cause.** [The fix for slow exits](bug-slow-exit-after-a-close-ends-the-job.md) waits for the exit code with no limit if the process seems to be failing. Bytecode doesn't show what a called function or C code will do, and
`atexit` can't tell `sys.exit(0)` from `sys.exit(3)`.

**Fix.** None was built. That fix stays, since it prevents the loss of the job's state, and this is a delay. A thread could notice that the exception has gone, which would mend the first case, but a mistake in it would lose state
again. Call `close()` after the handler, or use a `with` block.

**Test.** `test_peers_hear_at_once_of_a_close_during_an_error_that_c_code_absorbs` in `tests/test_slow_exits.py` is expected to fail.

**Cost.** No sum is wrong, and no state is lost.
