# An `optimizer.step()` between loops applied the last gradients again

Status: fixed

**How it showed.** A step after one loop moved the weights once more, and the next loop ran with no error. Plain PyTorch does the same with a second step, but `Replica` [refuses such lines elsewhere](lines-left-in-the-body.md).

**Cause.** Steps were refused only in a body and in `on_commit`, and the last body's gradients stay in the model. To clear them would break a script that reads them.

**Fix.** After a loop's last update, `Replica` notes the identity, version and digest of the gradients of each optimizer that has just stepped. A later step outside a loop is refused, before it changes anything, if all of those are the same.
So a script may still step with gradients of its own, even if it writes them through `.data`, or with a closure.

**Test.** `test_a_step_between_loops_does_not_apply_the_last_gradients_again` in `tests/test_replica_between_loops.py`, and the two tests of steps at that file's end.

**Cost.** Each loop reads its last gradients once more, and on a GPU waits for that. A script that makes every iteration a loop of its own pays it each time. It was not measured, nor run on a GPU.
A step passes if any gradient has changed, as by clipping, or by a `backward()` that adds to the old ones. [That is open](some-mistakes-look-like-right-scripts.md).

**Attempts to break it.** An independent check stepped through a `GradScaler` after a loop, with new gradients, and called PyTorch's `get_state_dict` and `set_state_dict` there. It also ended loops with sparse, complex and sharded gradients, and with a compiled update. Nothing was refused or failed.
