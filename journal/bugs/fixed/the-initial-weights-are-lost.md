# The job trained from another replica's random weights, and not from the first replica's pretrained ones

Status: fixed

**How it showed.** Only rank 0 read pretrained weights. If that took longer than `patience`, or it was restarted before iteration 0, the job trained from random ones and exited 0.

**Cause.** Iteration 0 copied from the first replica that was *present*, and a heal then overwrote replica 0.

**Fix.** Iteration 0 waits for replica 0, in attempts that commit no update, and a heal leaves its weights alone until it has spread them. If it was restarted, has other weights than the rest, and
the script reads `comm.joined_late`, no answer is known to be right, and all ranks raise `StateLost`.

After `timeout` all ranks raise `Timeout`, and may try again. Going on can't be right: a script that reads pretrained weights on the first replica alone looks like any other from the rest. For the same reason no other replica
saves its own initial weights as a checkpoint.

**Test.** In `tests/test_replica_places.py`: `test_the_job_waits_for_a_first_replica_that_is_slow_to_read_its_weights` and `test_a_first_replica_is_restarted_before_it_has_spread_its_weights`.
Also `test_a_job_never_starts_from_another_replicas_initial_weights` there, and `test_another_replicas_own_initial_weights_are_never_saved` in `tests/checkpoint/test_checkpoints.py`.

**Cost.** A job whose first replica dies for good before iteration 0 fails, whatever `max_missing` is, and even if all replicas have built the same weights, unless DDP has spread them or a checkpoint was loaded. It has trained nothing by then. That `StateLost` also ends an unseeded job that any weights would have served. One more small call in iteration 0.
A heal's header has changed.

**Attempts to break it.** An independent check killed the first or the second of three replicas in the body of iteration 0, with `max_missing` at 0 and at 1, and the pretrained weights held. The first fix went on after two minutes
with a warning, and let another replica save its own weights. Both are closed as above.
