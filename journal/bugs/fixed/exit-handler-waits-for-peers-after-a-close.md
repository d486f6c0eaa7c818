# A rank that closed in a handler, and waited for its peers at exit, held them until `timeout`

Status: fixed

**How it showed.** Under `driftsum run`, a rank ran `except EOFError: comm.close()`, and reached the end of its script. One of its `atexit` handlers waited for a peer. That peer got `Timeout`, and not `TooManyMissing` within a second.

**Cause.** It came with [the fix for slow exits](slow-exit-after-a-close-ends-the-job.md), which stops the half second's timer at the first exit handler, since Python doesn't tell handlers the exit code.

**Fix.** The program's outermost frame shows whether it returned. If it did, the program has not failed, and the timer runs on. [After `sys.exit(0)` that can't be seen.](close-that-seems-to-fail-is-heard-late.md)

**Test.** `test_a_rank_that_closes_and_runs_to_its_end_may_wait_for_its_peers_at_exit` in `tests/test_slow_exits.py`.

**Cost.** None known.

**Attempts to break it.** A second check ended programs in eight ways, each as a file, with `-m` and with `-c`. Only a return counted as one.
