# SIGTERM beside a silent host saved nothing

**Found by** an independent check of the known bugs (K17), and an independent check of the promises under faults (A3).

**How it showed.** Ranks that waited for a vote's outcome, or in a call between iterations, still ran when the scheduler killed them.

**Cause.** A rank answered a request to save only as it entered an iteration.

**Fix.** The agent tells such a rank to hurry, and it saves in that wait, on the program's own thread. Under `Replica`, whose state is not whole between iterations, the call raises `Incomplete`, so that the rank comes to an entry. In a vote it saves the state from before the body. Under Lightning, Accelerate or the Trainer it can't, so that case is open.

**Test.** Its reproducer, and the test of SIGTERM in a wait in `tests/launcher/test_last_copy.py`.

**Cost.** None in a healthy job.
