# After a handled SIGTERM, only `close()` saved the last commit

**Found by** an independent check of the core and its memory limits.

**How it showed.** The end of the interpreter kept 30 of 31 commits.

**Cause.** The other ways of leaving skipped that save.

**Fix.** The interpreter's end, an error and a Rust drop now save too. C still does not: a program may have freed its state before it closes.

**Test.** Its reproducer.

**Cost.** None.

**Undone,** since it gave [a wrong answer](Z3-an-export-becomes-the-checkpoint.md). The bug is open again.
