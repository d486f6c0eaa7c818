# A wait behind a timed-out sum took the job's timeout, not its own

Status: fixed

**Found by** an independent check of the fixes to the clients.

**How it showed.** It lasted for the job's `timeout` in a group whose limit was 0.1 s.

**Cause.** When a stuck step ends, the calls behind it get their time anew, and that was always the job's. Their answers used to end the wait, but are now held back.

**Fix.** Each call gets the limit of its own latest wait.

**Test.** `tests/reproducers/edges/wait_behind_a_timed_out_sum_ignores_its_timeout.py`.

**Cost.** None on a healthy call.
