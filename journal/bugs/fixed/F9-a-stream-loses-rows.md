# A stream lost rows, or never ended

- **Found by** an independent check of the frameworks.
- **Seen.** 70 of 96 rows. Three files on two ranks ended the job.
- **Cause.** Accelerate's dispatcher, its default for streams, was turned off in silence.
- **Fix.** `Dealt` gives each rank the dispatcher's batches, from the first rank's seed.
- **Test.** Its reproducer and `test_resumes.py`.
- **Cost, and what is left.** Every rank reads and collates the whole stream. Nothing checks that a stream is the same on all ranks.
