# A replacement that hung before `init` was never killed

**Found by** an independent check of the known bugs.

**How it showed.** The survivor timed out, and took the state along.

**Cause.** Only agents looked for hung ranks, and none sees a process before `init`.

**Fix.** The launcher gives a replacement `--hang-timeout` and twice its rank's slowest start, counting those that it has cut short. The survivor [keeps its state](K4-an-outage-ends-every-rank-unsaved.md). A rank's first process on a host has no such measure, and is not killed. Nor are ranks that all hang together.

**Test.** Its reproducer.

**Cost.** A start that has become many times slower is killed once or twice.
