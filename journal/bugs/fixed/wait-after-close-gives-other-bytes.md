# A wait after `close()` succeeded with another group's bytes

Status: fixed

**How it showed.** It gave 1000 where the sum was 3. An `abort()` while another thread copied a result had the same cause.

**Cause.** Only borrowed results were leased. The agent used the room of all others again once the connection ended.

**Fix.** Every connection has a lease from its start, and every result is a loan until it has been copied.

**Test.** `test_a_wait_after_leaving_gives_the_calls_own_sum` and `test_an_abort_does_not_spoil_the_copy_that_another_thread_is_making` in
`tests/test_late_results.py`.

**Cost.** A pipe for each rank.

**Attempts to break it.** An independent check ran the original case again, which is now right. It tried nothing new.
A second one waited for `all_gather`, `broadcast` and `reduce_scatter` after `close()` and after `abort()`, once others had made more calls. All six were right.
