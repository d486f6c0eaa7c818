# An evicted host's save outranked the job

**Found by** an independent check of the fixes to membership.

**How it showed.** A run had skipped twice, to generation 20,002, and saved nothing. The run that evicted its frozen host skipped once. That host woke and saved, and commit 3 followed commit 74.

**Cause.** A skip counted from the newest save, and not from the newest run.

**Fix.** That of [Q7](Q7-a-replaced-machines-save-outranks-the-job.md).

**Test.** The reproducer.

**Cost.** None beyond Q7's.
