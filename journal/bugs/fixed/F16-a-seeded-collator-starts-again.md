# A seeded collator started again in a replacement

- **Found by** an independent check of the frameworks.
- **Seen.** Other weights than an undisturbed run's.
- **Cause.** It keeps a generator of its own.
- **Fix.** transformers' collators get a seed for each batch, from theirs and the place.
- **Test.** Its reproducer.
- **Cost, and what is left.** Draws change once.
