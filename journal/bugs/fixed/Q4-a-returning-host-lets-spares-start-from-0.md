# A returning host let spares start a lost job from 0

**Found by** an independent check of the fixes to membership.

**How it showed.** As M9, but the killed hosts were launched again while the spares' ranks started. Commit 1 followed commit 21.

**Cause.** The root asked its own seating whether the job may only resume, and a new launcher has none.

**Fix.** Each offer says so, and one is enough.

**Test.** The reproducer.

**Cost.** A new wire version. No message is longer.
