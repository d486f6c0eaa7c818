# One rank's exception beside a stalled folder stalled the job

**Found by** an independent check of the fixes that keep the last copy. It was a regression.

**How it showed.** The rank stayed a member until `--hang-timeout`, though another replica had the state.

**Cause.** It waited with no limit for the write that followed its exception.

**Fix.** That write is gone: see [Z1](Z1-a-corrupt-rank-writes-the-checkpoint.md).

**Test.** Its reproducer.

**Cost.** As for Z1.
