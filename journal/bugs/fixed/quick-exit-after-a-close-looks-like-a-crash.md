# A rank that closed in an exception's handler and then called `os._exit(0)` looked as if it had crashed

Status: fixed

**How it showed.** Under `driftsum run`, a rank ran `except StopIteration: comm.close(); os._exit(0)`. A peer that still needed it got
`TooManyMissing` after `timeout`, and not within a second. Peers that make no more calls didn't notice.

**Cause.** It came with [the fix for closing after an error](closing-after-an-error-ends-the-job.md), which puts the goodbye off until the exit
code is known. `_exit` and `exec` run no exit handlers, so it was never said.

**Fix.** A rank that puts its goodbye off hands the agent the file in which its launcher will note an exit with 0. If the connection then just ends, the agent treats that as a crash at once, and
watches the file. Once the note is there, the rank has left for good. So `_exit(3)` and a kill are still crashes, and no race with the launcher decides. Python says the goodbye itself before an `exec`.

**Test.** `test_a_rank_that_closes_in_a_handler_and_skips_its_exit_handlers_has_left_for_good` in `tests/test_closing_after_errors.py`, and
`test_a_rank_that_closes_and_runs_no_exit_handler_has_left_for_good` in `tests/test_slow_exits.py`.

**Cost.** A new message to the agent, and so a new wire version. The agent reads the file every 20 ms until the note or a replacement comes. The launcher sees only the end of the command that it started.
So if a script goes on after the rank's `_exit(0)`, or a C or Rust rank calls `exec` within half a second of closing, peers hear when that command has exited with 0.

**Attempts to break it.** An independent check timed `close()` and `os._exit(0)` in a handler. The peer heard after 0.1 s. When all ranks did that, under `driftsum run` on two hosts or with no launcher, the agents ended within 1.5 s. A child's `_exit(0)` or `exec`
did not count as its parent's. By reading only: a rank that closes after an error, and then starts itself again by `exec`, has now left for good, as after any other close. It should call `abort()`.
