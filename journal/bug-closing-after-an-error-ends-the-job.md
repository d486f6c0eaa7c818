# A rank that closes on its way out of an error ends the job, in spite of `--restart`

Status: open

**How it showed.** One rank raised an error inside `try`, with `finally: comm.close()`. The other got `TooManyMissing` and closed too, so the state
was gone. The launcher exited with an error, and `--restart-job` did not start the job again. A Rust `main` that returns an error closes likewise, as
it drops its communicator.

**Cause.** Closing says that the rank leaves on purpose, and a job that all have closed has finished.

**Fix.** None yet. Python shows `close()` the same exception in `finally` as in `except StopIteration`, and Rust shows `drop` nothing. Aborting there
would make the peers of a rank that has rightly left wait for `timeout`. Waiting for the exit code, as `atexit` does, would do so too whenever the
process goes on, and they are promised an error within a second. Use a `with` block, or call `abort()` on an error. `destroy_process_group()` does
abort during an error.

**Test.** `tests/test_launcher_limits.py`: `test_a_rank_that_closes_on_its_way_out_of_an_error_is_waited_for`, which is expected to fail.
`crates/cli/tests/rust_api.rs`: `still_open_a_rank_that_returns_an_error_has_left_for_good`.

**Cost.** None.
