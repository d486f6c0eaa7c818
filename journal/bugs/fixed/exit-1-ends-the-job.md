# `sys.exit(1)` on one rank ended the whole job, in spite of `--restart`

Status: fixed

**How it showed.** In a script with no `with driftsum.init()`, which includes every PyTorch script, the other ranks got `TooManyMissing`, and the
state was gone.

**Cause.** Python tells `atexit` nothing of a `SystemExit`, so the rank counted as having left on purpose. `destroy_process_group()` ignored one too.

**Fix.** `atexit` ends the rank's calls and its background thread, but keeps the connection. A handler of glibc's `on_exit`, which gets the exit code,
then says whether the rank has closed or crashed. Moving all of `close()` there would hang, since callbacks need the interpreter. A Rust program that
returns an error from `main` still closes as it drops its communicator, unless it calls `abort()`; the launcher reports that as a failure.

**Test.** `tests/test_launcher_verdicts.py`: the two tests with `calls_exit_1` in their names.

**Cost.** After `sys.exit(1)` in a plain job, the others wait for a replacement as after any crash, where they used to fail at once.

**Attempts to break it.** An independent check ran `sys.exit(1)` with a call and its callback pending, and in `multiprocessing` workers of all three
kinds, on Python 3.11 only. Those held. Another order of imports [did not](exit-1-closes-after-importing-multiprocessing.md), which is fixed. [An
explicit close after an error](closing-after-an-error-ends-the-job.md) was fixed later.
