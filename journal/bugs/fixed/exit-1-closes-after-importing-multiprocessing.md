# `sys.exit(1)` still ended the whole job if `multiprocessing` was imported after Driftsum

Status: fixed

**How it showed.** In an attempt to break [the fix of `sys.exit(1)`](exit-1-ends-the-job.md). The other rank got `TooManyMissing`, and the state
was lost. `import driftsum` followed by `import torch` is such an order.

**Cause.** `init` registers a finalizer with `multiprocessing`, for workers, which skip `atexit`. But that module also runs its finalizers from
`atexit`, and the later import's handler runs first. The finalizer saw no exception, and closed.

**Fix.** A finalizer that `atexit` has called leaves by the exit code, as our own handler does.

**Test.** `tests/test_launcher_verdicts.py`: `test_exit_1_is_a_crash_also_if_multiprocessing_was_imported_after_driftsum`.

**Cost.** None known.

**Attempts to break it.** An independent check read the fix and reran its test, and found nothing.
