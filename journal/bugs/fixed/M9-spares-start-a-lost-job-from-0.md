# Under `--restart`, spares started a lost job from 0

**Found by** an independent check of the operator's tools.

**How it showed.** All hosts with ranks died before the first checkpoint. Commit 1 followed commit 21, where exit code 86 is due.

**Cause.** Only ranks see the folder, so spares start some to look. The next formation had forgotten why, and took the empty folder for a new job's.

**Fix.** The seating names the folder that its ranks were started for, and a job that finds no checkpoint there is lost. A first try asked the last view, and failed: agents drop that as they take their places.

**Test.** The reproducer, and tests/launcher/test_spares_alone.py.

**Cost.** One byte in each view, and a new wire version.
