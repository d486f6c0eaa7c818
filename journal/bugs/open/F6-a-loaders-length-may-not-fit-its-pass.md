# Under Accelerate, a loader's length may not fit a pass

- **Found by** an independent check of the adapters' fixes.
- **Seen.** After `epochs`, a pass over the training loader outside `evaluate` has all batches, and `len()` is a share. So `total / len(loader)` is too large by the number of ranks, as in the last release. A length that is taken before a loader's first pass may be wrong either way.
- **Cause.** `len()` can't know which pass the script means.
- **Why no fix is possible.** After such a pass, one script divides its total by `len(loader)`, and another sizes its next phase's schedule by it. Both make the same calls, and plain Accelerate gives both one number, since it shares the pass out. Each way out is worse:
  - Sharing the pass out was built. Rank 0 alone then read half of the rows (W9), and a kill in the pass ended the job (W10).
  - A whole length would stretch the schedule, and so turn a wrong figure into wrong weights.
  - An error would come after training and before the last save.
  - Joining all ranks' batches into one would fit the length, but multiply a batch's memory by the number of ranks.
- **What to do.** Take the pass and the length in `evaluate`. A length that is taken after such a pass warns.
- **Test.** Its reproducer.
