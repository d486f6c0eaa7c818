# Under Accelerate, a kill in an epoch's second pass over the training loader ends the job

- **Found by** an independent check of the adapters' fixes.
- **Seen.** Its `gather_for_metrics` raises on all ranks, unless the pass is in `evaluate`.
- **Cause.** The pass is shared out, and the script's own loop can't be repeated.
- **Fix.** K5's: the survivors hand the state from before the epoch's last step on, and new processes make that step again.
- **Cost.** Such a kill restarts every rank once.
- **Test.** Its reproducer.
