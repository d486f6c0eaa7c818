# A callback's call that was refused on one rank was summed with that rank's later call

Status: open

**How it showed.** A future's callback made an all-reduce of 1, and the main thread one of 100. On one rank the callback came first. On the
other it came second and was [refused](bug-callbacks-mix-buckets.md), but by then both ranks had been given 101.

**Cause.** The main thread's call had already taken the step in which the other rank put its callback's.

**Fix.** Once the program's own code has asked for a future, the group's later operations make their calls only after that future's callbacks
have run. A refusal then comes before the harm, and the other ranks time out.

What stays open: a callback that calls *another* group, or calls after it has run for 5 s (`CALLBACKS_S`). Without that limit, a callback that
waits for a later operation would hang. Holding other groups back would hang ranks that use two groups in different orders. And the calls can't
carry a mark that tells them apart, since the callback of a future that is done runs unseen on the main thread.

**Test.** In `tests/test_torch_callbacks.py`: `test_a_callback_that_is_late_on_one_rank_is_never_summed_with_a_later_call`, of which two cases
are expected to fail, and `test_a_callback_may_wait_for_a_later_operation`.

**Cost.** A hook of the program's own has one bucket under way at a time. Backward is not held up. A callback that waits for a later
operation of its group delays that by 5 s.
