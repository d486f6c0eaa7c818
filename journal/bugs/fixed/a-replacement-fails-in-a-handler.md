# A replacement fails in the handler of an exception that has ended an earlier loop

Status: fixed

**Fixed** by [the contract](../../design/a-contract-in-place-of-guesses.md). No exception is copied, and a loop that one has led to is refused before any fault. The tests are in `tests/replica/test_early_exits.py`.

**How it showed.** In an independent check, all ranks left `replica.run` by an exception. The handler read the last entry of a list that the body fills, and a second loop followed. A rank was replaced in that loop. The replacement raised `IndexError` in the handler, and the job ended with `Timeout`. It also failed if the handler read a `Path` that the exception carried.
Both scripts had been right, as long as the job was past the first loop's count: the replacement skipped the handler.

**Cause.** It came with [the copy of the exception](a-failed-run-looks-like-a-second-try.md). A replacement now runs the handler, but has run no body and no `on_commit`, and the copy holds only plain data. It also repeats what the handler does outside the process, such as writing a file, as it does for all code between loops.

**Fix.** None. The state and the calls are the same whether the handler sets a variable that the next loop needs, or only reads one of the body's. So a replacement must run all handlers or none. If it runs none, it trains with another loss, or ends too soon, with no error. That is worse than this error, so the copy stays.
One mend was built and dropped: raising the copy only while the job is short of the first loop's count. Both scripts then passed. But in `test_a_replacement_follows_the_job_into_the_handler_of_an_error`, the replacement skipped the loop in the handler and ended too soon, with no error of its own. To carry any object, a heal would have to unpickle what a peer sends.
A handler that only logs is skipped, if the next loop follows in the same function. Keep what any other handler needs in `state`, or as plain data in the exception, and save in `on_commit`.

**Test.** `test_a_replacement_gets_past_a_handler_that_needs_what_only_the_job_has` in `tests/test_replica_early_exits.py` is expected to fail.

**Cost.** None.
