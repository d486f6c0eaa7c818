# A rank that closes on its way out of an error, and fails only later, ends the job

Status: open

**How it showed.** This is what remains of [closing after an error](bug-closing-after-an-error-ends-the-job.md). The process closes in `finally`, and
then takes over half a second to reach its exit, as when it uploads a log. Its peers get `TooManyMissing`, and if they close too the state is gone.
A rank that `driftsum run` has not started, or that calls `driftsum_close` in C, doesn't wait for its exit code at all.

**Cause.** Within a second of a close, peers must get their error. By then nobody knows how the process will end.

**Fix.** None is possible for the slow exit while that promise stands. The other two could wait as well, at the price that `close` followed by `_exit`
would count as a crash in every program. Use a `with` block, or call `abort()` on an error.

**Test.** `test_a_rank_that_fails_long_after_it_has_closed_is_waited_for` in `tests/test_launcher_limits.py` is expected to fail.

**Cost.** None.
