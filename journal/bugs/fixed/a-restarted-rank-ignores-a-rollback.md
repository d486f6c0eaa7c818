# `load_checkpoint` between two loops did nothing on a rank that had ever been restarted

Status: fixed

**How it showed.** A script went back to a checkpoint between two loops. A rank that had been replaced earlier stayed at the later iteration, and skipped the second loop. And one that
was replaced in the second loop took that for the first.

**Cause.** A process that had joined late never read a checkpoint. And a replacement found its loop by the number of updates, which had gone back.

**Fix.** A rank skips the reading only until it has caught up with the job. Once a job has gone back, its state names its loop, by the count and the line in the script.

**Test.** `test_a_job_goes_back_to_a_checkpoint_between_two_loops` in `tests/test_replica_places.py`, with a kill in either loop.

**Cost.** Two loops with the same count on the same line still can't be told apart, as docs/pytorch.md says.

**Attempts to break it.** An independent check killed or paused the first or the last of three replicas before a rollback, with `max_missing=1`, and brought it back after that. All four runs ended with the right weights.
