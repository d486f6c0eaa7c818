# An `optimizer.step()` between loops applies the last gradients again

Status: open

**How it showed.** A step after one loop moved the weights once more, and the next loop ran with no error. Plain PyTorch does the same with a second step, but `Replica` [refuses such lines elsewhere](bug-lines-left-in-the-body.md).

**Cause.** Steps are refused only in a body and in `on_commit`, and the last body's gradients stay in the model.

**Fix.** None was built. A right script may step there with gradients of its own, and one that writes them through `.data` leaves no trace but their values. To tell the two apart, every loop would have to end with a digest of all gradients.

**Test.** `test_a_step_between_loops_does_not_apply_the_last_gradients_again`, an expected failure in `tests/test_replica_between_loops.py`.

**Cost.** None.
