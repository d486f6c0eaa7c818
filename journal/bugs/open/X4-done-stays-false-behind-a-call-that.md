# `done()` stays false behind a call that timed out

Status: open

**Found by** an independent check of the fixes to the clients.

**How it shows.** A rank starts three sums, gives the first 10 ms, and then does other work until the last is `done()`, since steps complete in order. All three steps complete, but `done()` stays false, with no word, until `timeout` (ten minutes). True is due, with the result or with the error that a wait gives after 2 s. --control: it leaves the short wait out.

**Cause,** from reading: `client/collectives.rs:304` gives false for a held call that is `Waiting`. Only `poll_call` applies `CLAIM_WITHIN`. Callbacks (`:402`) wait for the whole deadline too.

**Test.** `tests/reproducers/edges/done_stays_false_behind_a_short_wait.py`, expected to fail.
