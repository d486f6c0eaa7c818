# An upgraded TorchTitan job went back to its `load_step`

- **Found by** an independent check of the adapters' fixes.
- **Seen.** It went on at step 3 for 9.
- **Cause.** The last release stored nothing of `load_step`, which was read as not yet obeyed.
- **Fix.** Such a checkpoint counts as having obeyed the recipe's.
- **Test.** Its reproducer, in which a job stores what that release did.
- **Cost, and what is left.** With a `load_step`, that checkpoint also beats TorchTitan's later ones, as in that release: they may be those that the job had gone back from.
