# At a pre-emption all replicas wrote, so none finished

**Found by** an independent check of the checkpoints.

**How it showed.** A save took 15 s and the scheduler gave 30 s. Eight replicas left eight unfinished files.

**Cause.** The other holders waited only `patience` for the lowest, however well that was writing.

**Fix.** The agents no longer order the writers. `checkpoints/turns.rs` does, in the folder: the others wait while a draft grows, and take over one at a time. That also covers the saves of a stalled job, and of ranks that all fail.

**Test.** Its reproducer, and the unit test of turns.

**Cost.** One small file is made and removed for each shard of each save. At a pre-emption each holder copies its state.
