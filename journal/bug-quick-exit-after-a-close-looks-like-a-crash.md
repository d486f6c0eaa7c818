# A rank that closes in an exception's handler and then calls `os._exit(0)` looks as if it had crashed

Status: open

**How it showed.** Under `driftsum run`, a rank ran `except StopIteration: comm.close(); os._exit(0)`. A peer that still needed it got
`TooManyMissing` after `timeout`, and not within a second. Peers that make no more calls don't notice.

**Cause.** It comes with [the fix for closing after an error](bug-closing-after-an-error-ends-the-job.md), which puts the goodbye off until the exit
code is known. `_exit` and `exec` run no exit handlers, so it is never said.

**Fix.** None yet. The launcher sees the exit code, but has no way to tell the agent, and that needs a new message. We keep the earlier fix, since its
bug lost the state and this one only waits. Close after the handler has ended, or use a `with` block.

**Test.** `tests/test_closing_after_errors.py`: `test_a_rank_that_closes_in_a_handler_and_skips_its_exit_handlers_has_left_for_good`, which is expected
to fail.

**Cost.** None.
