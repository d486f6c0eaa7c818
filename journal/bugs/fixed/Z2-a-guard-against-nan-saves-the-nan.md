# A guard against NaN saved the NaN

**Found by** an independent check of the fixes that keep the last copy. It was a regression.

**How it showed.** `--restart-job` resumed from the refused weights until `--max-restarts` was spent.

**Cause.** As for [Z1](Z1-a-corrupt-rank-writes-the-checkpoint.md).

**Fix.** As for Z1. A vote would not have helped, since all ranks had the same NaN.

**Test.** Its reproducer.

**Cost.** As for Z1.
