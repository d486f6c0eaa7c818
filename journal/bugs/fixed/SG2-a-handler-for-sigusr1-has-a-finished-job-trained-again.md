# A handler for SIGUSR1 has a finished job trained again

**Found by** an independent check of the fixes to pre-emption. It came with the fix of DR2.

**How it showed.** A program has `faulthandler` print its stacks on SIGUSR1, which nobody sends. SIGTERM comes while it writes its model after `close()`. The launchers exit with 143, and the next launch makes all iterations again.

**Cause.** A rank took the mere existence of a handler for a warning that may have ended its loop.

**Fix.** As a rank on the plain API enters an iteration, it wraps the program's handlers for SIGUSR1 and SIGUSR2, and so knows whether one has run. A handler that was installed since still counts as one that has.
To ask only whether `close()` came before the notice would bring DR2 back. The launcher sees no signal that goes to the ranks alone.

**Cost.** Two system calls for each entry, in a job that saves itself. A warning from before the first iteration is not seen. A program whose handler has run, even for a stack dump, still looks like one that has stopped on a warning.

**Test.** Cases in `tests/launcher/test_notice_endings.py`, and `tests/reproducers/core/stack_dump_handler_trains_a_finished_job_again.py`.
