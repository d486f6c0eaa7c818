# A `zero_grad()` or a `scheduler.step()` that was left in the body spoilt the training in silence

Status: fixed

**How it showed.** With `zero_grad()` after `backward()` the model never trained. With `scheduler.step()` the schedule ran at twice its speed. 7aff0b9 refused
both, but looked only at the first body. So it missed a scheduler that is stepped at an epoch's end, and it refused a right script that skips a bad first batch
by clearing its gradients.

**Cause.** `Replica` makes both calls itself, and a port easily keeps the old ones.

**Fix.** A scheduler that `Replica` steps is checked after every body. Clearing is refused if all bodies that computed gradients have cleared them, in the 20th
or in the last of a shorter loop. No weight has moved by then.

**Test.** `scheduler_stepped_at_the_end_of_an_epoch` and the cases of `zero_grad` in `tests/test_replica_refusals.py`, and
`test_a_body_may_skip_its_first_batches_by_clearing_the_gradients` in `tests/test_replica_gradients.py`.

**Cost.** A script that skips all of its first 20 batches in that way, or all of a shorter first loop, is refused too.

**Attempts to break it.** An independent check found that [a scheduler's step outside the body](scheduler-stepped-outside-the-body.md) passed, which is fixed.
`zero_grad(set_to_none=False)` is refused. An `optimizer.step()` between loops [was not](a-step-between-loops-is-accepted.md), which is fixed too.
