# `even_batches=False` was ignored

- **Found by** an independent check of the frameworks.
- **Seen.** 60 rows for 50.
- **Cause.** An evaluation's plan always padded.
- **Fix.** The plan heeds it, and `split_batches`.
- **Test.** Its reproducer.
- **Cost, and what is left.** With a rank out it still pads if all ranks would have had even shares.
