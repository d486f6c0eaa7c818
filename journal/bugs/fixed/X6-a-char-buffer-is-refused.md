# A buffer of `char` in the state ended a healthy job

Status: fixed

**Found by** an independent check of the fixes to the clients.

**How it showed.** `InvalidArgument` after the first commit.

**Cause.** The refusal of typed buffers took only the format `B` for plain bytes.

**Fix.** `c` is plain too.

**Test.** `tests/reproducers/edges/char_buffer_in_the_state_is_refused.py`.

**Cost.** None on a healthy call.
