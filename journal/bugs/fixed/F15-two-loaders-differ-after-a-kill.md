# Two loaders with persistent workers differed after a kill

- **Found by** an independent check of the frameworks.
- **Seen.** Other weights than an undisturbed run's.
- **Cause.** Only a lone loader's workers began again in each epoch.
- **Fix.** Those of all of a `CombinedLoader`'s do.
- **Test.** Its reproducer.
- **Cost, and what is left.** Workers start in each epoch.
