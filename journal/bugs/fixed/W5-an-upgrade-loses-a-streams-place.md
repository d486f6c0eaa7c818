# An upgrade lost the place in a stream

- **Found by** an independent check of the adapters' fixes.
- **Seen.** 15 of 64 rows were skipped, and 15 repeated.
- **Cause.** F9's fix changed the dealing and the seed, in which the stored place counts.
- **Fix.** The epoch that the last release has begun ends in its way. Heals and checkpoints carry that epoch's number, for which the Trainer's checkpoint of a stream has a `driftsum_place.json`.
- **Test.** Its reproducer, with a stored checkpoint of that release.
- **Cost, and what is left.** F9 applies to the rest of that epoch.
