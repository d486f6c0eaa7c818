# A rank that closes on its way out of an error ends the job, in spite of `--restart`

Status: fixed

**How it showed.** One rank raised an error inside `try`, with `finally: comm.close()`. The other got `TooManyMissing` and closed too, so the state
was gone. The launcher exited with an error, and `--restart-job` did not start the job again. A Rust `main` that returns an error closed likewise, as
it dropped its communicator.

**Cause.** Closing says that the rank leaves on purpose, and a job that all have closed has finished. Python shows `close()` the same exception in
`finally` as in `except StopIteration`, and Rust shows `drop` nothing. Only the exit code tells.

**Fix.** Peers are promised an error within a second of a close, and that leaves time to wait for the exit code. Under `driftsum run`, a `close()` during
an exception, or a Rust `drop`, ends the rank's calls at once but puts off its goodbye (`crates/driftsum/src/session/goodbye.rs`). If the process
begins to exit within half a second, its exit code or its uncaught exception decides. Otherwise, or at its next `init`, the rank has closed.
[Slow exits, other launchers and C](slow-exit-after-a-close-ends-the-job.md) came later. [A process that decides to fail later](failing-long-after-a-close-ends-the-job.md) is still taken to have left on purpose.

**Test.** `tests/test_closing_after_errors.py`, and `a_rank_whose_main_returns_an_error_has_not_closed` in `crates/cli/tests/rust_api.rs`. They stretch
the half second to an hour by `DRIFTSUM_TEST_EXIT_WITHIN`, so that they don't time the speed of a process.

**Cost.** Peers hear of such a close up to half a second later, or at the end of an exit that has begun by then. A process that ends within that time by a signal counts as crashed.
Without `--restart`, peers of a rank that fails in this way now wait for `timeout`, as after any other crash.

**Attempts to break it.** An independent check, in Python only, forked children and ran `multiprocessing` workers during the half second, with exit codes
that differed from the parent's, and had a rank fail after the last commit. Those held. [A close followed by
`os._exit(0)`](quick-exit-after-a-close-looks-like-a-crash.md) did not, and is fixed.

Another found that the fix had [broken `sys.exit(1)` under other launchers](finalizer-closes-a-failing-rank.md), which is
fixed. It also closed inside a handler, and then exited with 0, closed again, forked, or collected the communicator. The peer heard within a second each time.
