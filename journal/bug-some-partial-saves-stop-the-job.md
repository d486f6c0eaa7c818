# A `save_checkpoint` that not all ranks call still stops the job in three cases

Status: open

**How it showed.** These are what is left of [a save on one rank](bug-a-save-on-one-rank-stops-the-job.md). The job stands for `timeout` and fails if a replica other than the first calls and some replica doesn't, as under `if local_rank == 0`.
So it does if the first calls alone in a body, or for a folder that holds a later iteration. The documents ask for the call on every rank.

**Cause.** A replica that doesn't write must wait for a late writer, to take over if that is lost, and can't tell it from one that never calls. In a body no call can be left unanswered, since the vote waits for it.
And a writer may replace a later checkpoint only once the others have shown that it is still in the job.

**Fix.** None. With a time limit for the waiting replicas, a script that calls on every rank would lose the takeover whenever its writer is paused. Instead each rank could answer the roll call before every attempt, but that adds a step
to each iteration, and misses ranks that wait in a call of the script's own. Neither was built.

**Test.** `test_a_replica_may_call_the_save_without_the_first` in `tests/test_lone_saves.py` is expected to fail. The other two cases follow from the code, and have no test.

**Cost.** None known.
