# Leaving waited for an `irecv` that was never matched, and not for operations that had yet to make their calls

Status: fixed

**How it showed.** `destroy_process_group()` took the whole timeout with a receive posted. And a root that started 16 broadcasts and just
ended gave its peer none of them.

**Cause.** A destroy waited for every operation's result. The interpreter's exit closed the communicator before the workers had made their
calls.

**Fix.** Every close first waits until all operations have made their calls. A destroy also waits for the results of collectives, but leaves
messages to `patience`.

**Test.** In `tests/backend/test_torch_order.py`: `test_leaving_waits_for_no_unmatched_receive` and
`test_a_program_that_just_ends_makes_the_calls_that_it_has_started`.

**Cost.** A message that is still unmatched `patience` after a destroy fails with `Closed` on the rank that has left.

**Attempts to break it.** An independent check read the fix and ran its test again, and found nothing. It tried no attack of its own.
