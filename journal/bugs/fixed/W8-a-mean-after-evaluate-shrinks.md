# `evaluate(total) / len(loader)` was too small by the number of ranks

- **Found by** an independent check of the adapters' fixes.
- **Seen.** 0.5601 for 1.1202.
- **Cause.** F6's fix gave every other loader its whole length during training.
- **Fix.** The length is that of the loader's last pass.
- **Test.** Its reproducer.
- **Cost, and what is left.** [Before the first pass it is a guess](../open/F6-a-loaders-length-may-not-fit-its-pass.md).
