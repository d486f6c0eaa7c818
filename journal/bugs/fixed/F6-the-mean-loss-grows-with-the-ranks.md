# `total / len(loader)` was too large by the number of ranks

- **Found by** an independent check of the frameworks.
- **Seen.** 3.105 for 1.035.
- **Cause.** Every rank read all batches, and `len()` gave a share.
- **Fix.** The length comes from the plan by which the loader would be read.
- **Test.** Its reproducer.
- **Cost, and what is left.** Outside `epochs`, a loader that has never been read may be the next to train from, and gives a share. A length that is kept from then is still wrong for a pass outside `evaluate`.
