# Where `/proc` is not mounted, an idle rank keeps the memory of old results

Status: open

**How it showed.** An independent check attacked [the end of the thread that frees memory](../fixed/a-program-outlives-its-last-thread.md). Without `/proc`, that thread was gone after a second, though `main` still ran.
So such a rank frees old results only in its calls, [as all ranks once did](../fixed/idle-ranks-keep-freed-results.md). No sum is wrong. This breaks P73.

**Cause.** The thread must end with the main thread, and sees that only in `/proc`.

**Fix.** None was tried. Keeping the thread brings back a process that only SIGKILL ends, which is worse. Mount `/proc`, or make a call now and then.

**Test.** `test_an_idle_rank_without_proc_keeps_the_thread_that_frees_memory` in `tests/api/test_without_proc.py` is expected to fail.
