# Under Accelerate, a loader's length may not fit a pass

- **Found by** an independent check of the adapters' fixes.
- **Seen.** After `epochs`, a pass over the training loader outside `evaluate` has all batches, and `len()` is a share. So `total / len(loader)` is too large by the number of ranks, as in the last release. A length that is taken before a loader's first pass may be wrong either way.
- **Cause.** `len()` can't know which pass the script means.
- **Why it is open.** Sharing that pass out caused W9 and W10. A whole length after it would stretch the next phase's schedule, and so change the weights. Take the pass and the length in `evaluate`.
- **Test.** Its reproducer.
