# A donor with no room for a piece died with the last copy

**Found by** an independent check of the core and its memory limits.

**How it showed.** Entering raised `OutOfMemory` during a shortage of 5 s.

**Cause.** A heal passed the first failed allocation on.

**Fix.** It makes do with fewer pieces, and a donor that has none waits for room until `timeout`.

**Test.** Its reproducer.

**Cost.** None.
