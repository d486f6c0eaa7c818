# A handler for SIGUSR1 has a finished job trained again

**Found by** an independent check of the fixes to pre-emption. It came with the fix of DR2.

**How it showed.** A program has `faulthandler` print its stacks on SIGUSR1, which nobody sends. SIGTERM comes while it writes its model after `close()`. The launchers exit with 143, and the next launch makes all iterations again.

**Cause.** A rank took the mere existence of a handler for a warning that may have ended its loop.

**Test.** `tests/reproducers/core/stack_dump_handler_trains_a_finished_job_again.py`.
