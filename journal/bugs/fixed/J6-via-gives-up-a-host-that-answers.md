# `--via` gave up a host that answered

**Found by** an independent check of the fixes to folders, settings and `--via`.

**How it showed.** Its logins succeeded, but printed "timed out". The command ended while that host trained on.

**Cause.** A probe was judged by its text alone.

**Fix.** A probe that exits with 0 is an answer.

**Test.** The reproducer.

**Cost.** None. A login that takes over 15 s still counts as no answer.
