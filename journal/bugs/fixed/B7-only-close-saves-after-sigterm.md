# After a handled SIGTERM, only `close()` saved the last commit

**Found by** an independent check of the core and its memory limits.

**How it showed.** The end of the interpreter kept 30 of 31 commits.

**Cause.** The other ways of leaving skipped that save.

**Fix.** The interpreter's end, an error and a Rust drop now save too. C still does not: a program may have freed its state before it closes.

**Test.** Its reproducer.

**Cost.** None.

**Undone,** since it gave [a wrong answer](Z3-an-export-becomes-the-checkpoint.md).

**Second fix.** After a notice, Python takes the CRC of the state at each commit. The program's end saves only a state that still has it, and an exit code other than 0 and 143 takes that save back. In Rust and C the program must still close or save: it may hold a lock across a commit that `save` needs.

**Test.** The reproducer, and `tests/launcher/test_notice_saves.py`.

**Cost.** One more `save` and CRC for each commit after a notice. A `save` whose bytes differ each time [lost the last commit](SV5-close-skips-a-state-with-a-clock.md), even with `close()`.

**Undone again,** since taking that save back [deleted a confirmed checkpoint](SV1-an-exit-code-deletes-a-checkpoint.md).

**Third fix.** The program's end only copies an unchanged state into memory. The C library's exit handler writes it, once it sees the code 0 or 143. So no file is ever taken back. See [the design](../../design/which-state-is-saved.md).

**Cost.** Memory for one copy. An end that runs no exit handler, such as `os._exit`, still needs `close()` before it.
