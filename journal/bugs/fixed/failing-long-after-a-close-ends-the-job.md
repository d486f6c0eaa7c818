# A rank that closes on its way out of an error, and decides to fail only later, ends the job

Status: fixed

**Fixed** by [letting the exit code say who has finished](../../design/only-an-exit-code-finishes.md). The tests are in `tests/api/test_closing.py`.

**How it showed.** This is what remains of [closing after an error](closing-after-an-error-ends-the-job.md) and of [slow exits](slow-exit-after-a-close-ends-the-job.md).
A rank runs `except MemoryError: comm.close(); upload_log(); sys.exit(3)`, and the upload takes over half a second. Its peers get `TooManyMissing`, and if they then exit the state is gone.
The same goes for a `finally` with an `except` or a `with` further out, for any slow `finally` in Python 3.10 or after 3.13, and for slow cleanup in C and Rust.

**Cause.** Within a second of a close, peers must get their error. By then nobody knows how the process will end.

**Fix.** None is possible. Take two programs that are the same until well after the close, when one exits with 0 and the other with 3. The peers of the first are owed their error
before the two differ, so the peers of the second get it too. Looking further into the program's code moves that line, but can't remove it. Use a `with` block, or call `abort()` on an error.

- Waiting for the exit code in every case was tried, by `DRIFTSUM_TEST_EXIT_WITHIN=1h`. It hangs a right script: one that closes in a handler, and then waits for its peers, as `MPI_Finalize` does.
  `test_a_rank_that_closes_and_does_not_fail_may_wait_for_its_peers` shows that.
- The peers can't have their error and yet be made to keep the state. It is in their own memory, and the error hands control to their programs, which may change it or exit. A program that
  catches `TooManyMissing` and [enters again](../../../docs/reference/errors.md#a-rank-that-has-left-for-good) does keep it.
- A close could be taken back if the process fails later, so that a replacement may join. That changes nothing for peers that have had their error and exited, which is when the state is lost.
  Those that catch the error and enter again are covered above.

**Test.** `test_a_rank_that_decides_to_fail_long_after_it_has_closed_is_waited_for` in `tests/test_slow_exits.py` is expected to fail.

**Cost.** None.
