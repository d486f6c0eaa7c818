# One host's hung mount ends all periodic checkpoints

**Found by** an independent check of the operator's tools.

**How it showed.** 120 intervals after the fault, the newest checkpoint is still that from before it.

**Cause.** A host whose rank writes puts the next save off, and did so without a limit.

**Fix.** A rank tells its agent once the disk has been silent for `checkpoint_every`, and at least 10 s. Its host then puts no save off, and it takes no further copy. A save that falls to it is made again, as in OP10. A limit on the whole write was simpler, but would pile saves up on a disk that is only slow.

**Test.** `tests/reproducers/checkpoints/one_hung_mount_ends_all_checkpoints.py`.

**Cost.** The first checkpoint after the fault is one interval late.
