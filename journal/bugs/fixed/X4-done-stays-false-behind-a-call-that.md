# `done()` stays false behind a call that timed out

Status: fixed

**Found by** an independent check of the fixes to the clients.

**How it shows.** A rank starts three sums, gives the first 10 ms, and then does other work until the last is `done()`, since steps complete in order. All three steps complete, but `done()` stays false, with no word, until `timeout` (ten minutes). True is due, with the result or with the error that a wait gives after 2 s. --control: it leaves the short wait out.

**Cause.** Only a wait gave up on a result that is held back behind an unclaimed call. A poll did not.

**Fix.** A poll does so too, 2 s after one first finds the result held back. `done()` is then true, and the wait gives the error that names the earlier call.

**Test.** `tests/reproducers/edges/done_stays_false_behind_a_short_wait.py`.

**Cost.** One more look-up in `done()`. A callback still waits for its whole `timeout`, since its program may yet claim the earlier call.
