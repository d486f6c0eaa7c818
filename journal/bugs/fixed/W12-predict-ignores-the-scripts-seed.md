# The Trainer's `predict` ignored `set_seed`

- **Found by** an independent check of the adapters' fixes.
- **Seen.** Seeds 1 and 2 gave the same samples.
- **Cause.** F13's fix seeded every evaluation by its place in the training.
- **Fix.** Outside training the seed is drawn from the first rank's generator, unless that is still as `train` has left it.
- **Test.** Its reproducer.
- **Cost, and what is left.** One small broadcast for each such evaluation.
