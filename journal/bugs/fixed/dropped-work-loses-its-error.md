# The error of an operation that nobody waited for was lost, and its partial sum was used

Status: fixed

**How it showed.** DDP with `average_hook` and `delay_all_reduce_named_params` never waits for its delayed sum. Once a rank had died, those
gradients were 4 for 6, and nothing raised.

**Cause.** The error went into a `Work` that had been dropped.

**Fix.** The group's next wait raises the error of an earlier operation whose `Work` was dropped. Under DDP that is in the same
`backward()`. An attempt at an iteration is aborted if an error of one of its operations has reached nobody.

**Test.** In `tests/backend/test_torch_order.py`: `test_an_error_goes_to_its_own_work_unless_that_was_dropped` and
`test_an_operation_that_fails_unseen_aborts_its_attempt_and_the_next_works`.

**Cost.** A wait can raise another group's error. If `destroy_process_group()` raises one, the rank has left, and PyTorch forgets the group at a
second call. A program that just ends prints the error, but keeps its exit code.

**Attempts to break it.** The error was still lost if no wait in the same group followed. An independent check made a wait in any group raise it, or else the end
(`test_a_dropped_works_error_comes_from_another_groups_wait_or_from_the_end`, `test_a_program_that_just_ends_shows_a_timeout_that_nobody_heard_of`).
