# An optimizer that another's hook stepped was stepped twice

**Found by** an independent check of the fixes to `Replica`.

**How it showed.** 12 steps in 6 iterations.

**Cause.** T8's fix knew a wrapped optimizer only as a direct attribute.

**Fix.** The update also skips one that has already stepped in it.

**Test.** The reproducer.

**Cost.** None.
