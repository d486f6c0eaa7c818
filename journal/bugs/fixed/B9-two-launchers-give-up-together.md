# Two launchers gave up together, and killed every copy

**Found by** an independent check of the core and its memory limits.

**How it showed.** Each counted on the other's healthy rank, and the spares trained from 0.

**Cause.** An unfit host went by its own opinion of who else has a copy.

**Fix.** In a transactional job it asks to be drained, so a view orders the two, and the last one saves.

**Test.** Its reproducer.

**Cost.** Its ranks get SIGTERM, and at a commit, where they got SIGKILL at once.
