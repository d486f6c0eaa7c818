# A rank that closed on its way out of an error ended the job if its exit was slow, if another launcher had started it, or in C

Status: fixed

**How it showed.** A rank ran `finally: comm.close()` under an error, and then uploaded a log, in that block, in an exit handler or in a thread. Its peers got `TooManyMissing`, and the state was gone.
Under a launcher other than `driftsum run`, and after `driftsum_close` in C, that happened however quick the exit was.

**Cause.** [The earlier fix](closing-after-an-error-ends-the-job.md) waited half a second for the exit, only under `driftsum run`, and not in C. It also saw an exit begin only in the package's own
`atexit` handler, which runs after all threads have ended, and after newer handlers.

**Fix.**

- `close()` follows the exception's way through the bytecode of the stack (`python/driftsum/_unwinding.py`). If every path raises it again, and nothing further out could catch it, the goodbye waits for the exit with no limit.
- An uncaught exception makes the rank a crashed one at once. Under `driftsum run`, the exit has begun as soon as the first exit handler runs.
- A transactional job waits the half second under any launcher. There the agent takes a connection that just ends for a close, so `close()` and `_exit` is still no crash.
- `driftsum_close` waits like a `drop` in Rust. The launcher still counts it as a close, so a job whose ranks all fail after it is not trained again.

[A rank that decides to fail only later](failing-long-after-a-close-ends-the-job.md) is still taken to have left on purpose.

**Test.** `tests/test_slow_exits.py`, and `test_a_rank_that_closes_on_its_way_out_of_an_error_is_waited_for` in `tests/test_c.py`. They were run on Python 3.11, and the cases of the bytecode analysis also on 3.10, 3.12 and 3.13. On 3.10, and after 3.13, the first point does nothing.

**Cost.** One script gets worse: `finally: comm.close(); MPI.Finalize()`, or any other wait for peers in that cleanup, under an error that nothing catches. Its peers now wait for `timeout`, as after any
crash, where they got `TooManyMissing` within a second. So they do if a function that the cleanup calls waits for them and then exits with 0. Under `driftsum run`, slow exit handlers now delay the news of a close
in a handler even if the program ends by `sys.exit(0)`, as they do for a program that never closes. Peers hear of a close in C, or of a Rust `drop` in a transactional job, up to half a second later.
`dlclose` no longer unloads the C library. There is a new message to the agent, and so a new wire version.

**Attempts to break it.** An independent check put 43 stacks to the analysis on Python 3.10 to 3.13, and ran jobs that forked, ran `exec` in a child, or started a subprocess during the wait. It ran the C program on three
hosts with `--restart` and `--restart-job`. No state was lost, and no finished job was trained again. It found that [the analysis could raise](close-raises-while-reading-bytecode.md), and that
[exit handlers which wait for peers hung](exit-handler-waits-for-peers-after-a-close.md). Both are fixed. [Peers can still hear late of a rank that only seemed to be failing](close-that-seems-to-fail-is-heard-late.md).
Notebooks and `dlclose` were read only.
