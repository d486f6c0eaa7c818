# After a handled SIGTERM, only `close()` saves the last commit

Status: open

**Found by** an independent check of the core and memory limits.

**How it shows.** A program handles SIGTERM, trains to the end of its epoch, and closes. Those commits are lost. By default it ends with the interpreter. With --finally it calls `close()` on its way out of `sys.exit(143)`. The control calls `close()` by itself, which saves them.

**Cause.** This is what [the first fix](../fixed/B7-only-close-saves-after-sigterm.md) left.

**Test.** `tests/reproducers/core/commits_after_a_handled_sigterm_are_not_saved.py`, expected to fail.
