# A healed rank that had the last copy refused to save it

**Found by** an independent check of the core and its memory limits.

**How it showed.** SIGTERM before its first commit kept 0 of 20 iterations.

**Cause.** A rank saved only what its own `update` had made.

**Fix.** With the plain API a loaded state is saved too. `Replica` may have yet to apply one, so there the bug is open.

**Test.** Its reproducer.

**Cost.** None.
