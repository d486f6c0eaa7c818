# A resume with other counts for finished loops is refused

Status: open

**Found by** a review of the fix to [S6](../fixed/S6-other-counts-repeat-the-lines-between-loops.md).

**How it shows.** A script calls `run(epoch * len(loader))`, and resumes on another number of replicas. It gets `ConfigError` with the remedy, and the checkpoint stays.

**Cause.** A loop is known by its count, and the new counts are not on the job's record.

**Why it stays.** To match loops by their order puts a job that has made 43 iterations into a third epoch that now ends at 30. Its next epoch would be cut short, and the lines after both would run too soon.
To match by the iteration would run the lines between loops twice, which was S6. Only the script knows which it means.

**Test.** `tests/reproducers/checkpoints/more_replicas_refuse_epochs_of_another_length.py`, expected to fail.
