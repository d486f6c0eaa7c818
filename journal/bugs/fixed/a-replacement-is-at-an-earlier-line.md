# One kill hung the job, since the replacement was at an earlier line of the script

Status: fixed

**How it showed.** All ranks waited for `timeout` and failed, if the script had a `wait_for_all` between epochs, a second `Replica`, or a schedule of `torch.distributed.pipelining`.

**Cause.** The replacement made calls that the job had left behind: those of an earlier wait, those of the first `Replica`, or the exchange of shapes in a pipeline's first step.

**Fix.** The state counts the finished waits, and says which `Replica` it is of. A replacement passes the earlier ones, and keeps the state until it has made the right one. After any change of members,
all schedules exchange their shapes again.

A later `Replica` that lacks the earlier one's parameters has [a page of its own](a-replacement-cannot-join-a-second-model.md).

**Test.** In `tests/test_replica_places.py`: `test_a_replacement_passes_the_replicas_that_the_job_has_finished`, `test_two_replica_objects_cannot_train_by_turns` and `test_a_pipeline_takes_a_replacement_for_one_stage`.
For the wait, `test_a_scaler_and_epochs_that_a_replacement_has_missed` in `tests/test_replica_habits.py`.

**Cost.** If ranks may be healed, training an earlier `Replica` after a later one was made is refused. The pipeline's fix sets private flags of PyTorch's, and has run only on 2.16. It costs one more inference of shapes after each change.

**Attempts to break it.** An independent check killed or paused a replica in the second of three loops, with `max_missing=1`, and brought it back in the third. It found its place. The pipeline's fix was read only.
