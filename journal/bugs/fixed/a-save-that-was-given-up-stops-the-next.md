# After a lone save had been given up, the next save by all hung

Status: fixed

**How it showed.** The first replica saved alone to a folder that held a later iteration, and rightly gave up with a warning. A barrier followed, and then a save by all, in which the two replicas waited for each other.
This came with [the fix for partial saves](some-partial-saves-stop-the-job.md). Before that the lone save itself timed out.

**Cause.** The writer had said in its roll call that it was waiting, and a call can't be taken back. The other replica read that later, and began to take turns with a writer that was at its next roll call.

**Fix.** A rank's withdrawal says whether it left without an answer. Ranks that are about to take turns wait for the withdrawals, and if one says so they hold another round.

**Test.** `test_a_save_by_all_may_follow_a_lone_one_that_was_given_up` in `tests/checkpoint/test_partial_saves.py`.

**Cost.** A save by all waits for one more small call.

**Attempts to break it.** A second independent check read the fix, and ran its test twice with ranks that were late at random. Nothing broke.
