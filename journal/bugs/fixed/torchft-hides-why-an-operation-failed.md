# Under torchft, a late wait said "the communicator is closed" instead of why it had failed

Status: fixed

**How it showed.** `test_an_abort_fails_every_rank_until_the_next_quorum` got `Closed` instead of `TooManyMissing` in 2 of 4 runs. The operation failed either way.

**Cause.** An operation that lacks a rank only pauses, and a later wait lets it go on. But under torchft its first failure aborts the communicator, so going on could only meet that.

**Fix.** Under torchft a failed operation doesn't go on, and every wait raises its first error.

**Test.** `test_a_wait_that_begins_after_the_failure_still_names_its_cause` in `tests/frameworks/under_torchft.py`, which `./x frameworks` runs.

**Cost.** None known.

**Attempts to break it.** Read only, by an independent check, which found nothing.
