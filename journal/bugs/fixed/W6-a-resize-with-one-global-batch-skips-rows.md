# A resume on other ranks with the same global batch skipped rows

- **Found by** an independent check of the adapters' fixes.
- **Seen.** 5 steps for 8 under Accelerate, and 18 for 24 under Lightning.
- **Cause.** The place was scaled by the number of ranks.
- **Fix.** It is scaled by the rows in all ranks' batches, which are stored with it.
- **Test.** Its two reproducers.
- **Cost, and what is left.** A batch sampler without a `batch_size` is still scaled by ranks.
