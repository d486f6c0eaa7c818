# A barrier opened without its writer

- **Found by** an independent check of situations from other projects' bug reports.
- **Seen.** Rank 1 trained on 40 of 128 rows.
- **Cause.** The exchange was made again without the lost rank.
- **Fix.** `Team.barrier` raises before training. The ranks of a job that resumes by itself now meet there too.
- **Test.** Its reproducer.
- **Cost, and what is left.** Such a kill ends the launch, as on Gloo. So does a writer that is later than `patience` with `max_missing`, outside `prepare_data`. In a Lightning hook the step is made again. Elsewhere in and after training, a barrier still opens.
