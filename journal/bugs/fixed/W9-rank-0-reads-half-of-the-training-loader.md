# After training, rank 0 read half of the training loader

- **Found by** an independent check of the adapters' fixes.
- **Seen.** 16 rows of 32.
- **Cause.** F7's fix shared that loader out for good.
- **Fix.** It does so only inside its own call of `epochs`.
- **Test.** Its reproducer.
- **Cost, and what is left.** Its length stays a share, so [a part of F6 is open again](../open/F6-a-loaders-length-may-not-fit-its-pass.md).
