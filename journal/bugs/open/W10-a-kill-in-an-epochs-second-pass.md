# Under Accelerate, a kill in an epoch's second pass over the training loader ends the job

- **Found by** an independent check of the adapters' fixes.
- **Seen.** Its `gather_for_metrics` raises on all ranks, unless the pass is in `evaluate`.
- **Cause.** The pass is shared out, and the script's own loop can't be repeated.
- **Why it is open.** Undoing F7's fix gives an empty pass in every healthy run. A whole pass would not fit the length by which scripts divide the epoch's figures.
- **Test.** Its reproducer.
