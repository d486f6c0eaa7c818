# A healed rank that had the last copy refused to save it

**Found by** an independent check of the core and its memory limits.

**How it showed.** SIGTERM before its first commit kept 0 of 20 iterations.

**Cause.** A rank saved only what its own `update` had made.

**Fix.** With the plain API a loaded state is saved too. `Replica` may have yet to apply one, so there the bug is open.

**Test.** Its reproducer.

**Cost.** None.

**Second fix.** A `Replica` says when its `load` has applied all of a live rank's state, and may then save it. An adapter that has yet to enter its loop again saves the progress that it was sent. The test is in `tests/launcher/test_notice_saves.py`.
