# The job trained from another replica's random weights, and not from the first replica's pretrained ones

Status: open

**How it showed.** Only rank 0 read pretrained weights. If that took longer than `patience`, or it was restarted before iteration 0, the job trained from random ones and exited 0.

**Cause.** Iteration 0 copied from the first replica that was *present*, and a heal then overwrote replica 0.

**Fix.** Iteration 0 waits for replica 0, in attempts that commit no update, and a heal leaves its weights alone until it has spread them. If it was restarted, has other weights than the rest, and
the script reads `comm.joined_late`, no answer is known to be right, and all ranks raise `StateLost`.

What stays open: the wait ends after two minutes, with a warning. A rank can't tell a first replica that is slow from one that is gone, and `max_missing` promises to go on without that.

**Test.** In `tests/test_replica_places.py`: `test_the_job_waits_for_a_first_replica_that_is_slow_to_read_its_weights` and `test_a_first_replica_is_restarted_before_it_has_spread_its_weights`.
`test_the_initial_weights_are_the_first_replicas_however_late_it_is` is expected to fail.

**Cost.** A job whose first replica dies for good before iteration 0 starts two minutes late. That `StateLost` also ends an unseeded job that any weights would have served. One more small call in iteration 0.
A heal's header has changed.
