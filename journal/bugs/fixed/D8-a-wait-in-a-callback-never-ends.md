# A wait in a callback never got the result of a call that had timed out

Status: fixed

**Found by** an independent check of the data path.

**How it showed.** A callback's second sum timed out, and each further wait raised the old `Timeout` at once, 810 times.

**Cause.** Every wait on the background thread was taken for a callback that asks about its own call.

**Fix.** The thread notes whose callback it runs. A wait for any other call is an ordinary one.

**Test.** `tests/reproducers/datapath/wait_in_a_callback_never_gets_its_result.py`.

**Cost.** One small allocation for each callback.
