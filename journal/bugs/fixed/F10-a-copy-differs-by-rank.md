# A copy of the prepared model differed by rank

- **Found by** an independent check of the frameworks.
- **Seen.** With a seed for each rank, the weights ended 0.17 from Gloo's.
- **Cause.** Rank 0's weights are spread as training begins, and not in `prepare`.
- **Fix.** The first training step refuses frozen modules that differ, if the initial weights did. Spreading in `prepare` would leave a replacement with a copy of its own, and so fail only after a fault.
- **Test.** Its reproducer.
- **Cost, and what is left.** One digest of the model at the start. The script is refused, not made to work. A copy that the first step doesn't call is not noticed.
