# `StateLost` from a call before the loop did not stop the restarts

Status: fixed

**How it showed.** Two ranks got the error 20 times.

**Cause.** Only entering an iteration recorded it for the launcher.

**Fix.** Any call that gets it records it.

**Test.** `tests/test_launcher_verdicts.py`: `test_a_state_that_is_lost_in_set_up_ends_the_restarts`.

**Cost.** None known.

**Attempts to break it.** An independent check read the fix and ran its tests again, and found nothing. It tried no new case.
