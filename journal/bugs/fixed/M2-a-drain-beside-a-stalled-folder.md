# A drain beside a stalled folder lost a healthy job

**Found by** an independent check of the operator's tools.

**How it showed.** The job was paused until its ranks timed out.

**Cause.** The save was given the very `timeout` that ends the waiting ranks.

**Fix.** A drain is refused after half of it. Nor does a timeout [end a holder](K4-an-outage-ends-every-rank-unsaved.md) any more.

**Test.** Its reproducer.

**Cost.** Such a drain still pauses the job for that long.
