# A resume on a reordered mesh scrambled the weights

**Found by** an independent check of the checkpoints.

**How it showed.** With `tp` and `shard` swapped, rows 0 1 2 3 came back as 0 2 1 3.

**Cause.** A file did not say which part of each tensor it held.

**Fix.** It now has the rank's coordinates on each sharded dimension, and a rank that holds another part raises `Mismatch`. Files of format 1 can't be checked. `save_checkpoint` remains the way to another layout.

**Test.** The reproducer.

**Cost.** The job's own files have format 2.
