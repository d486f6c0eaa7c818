# A replacement that has missed a `break` may take another call's result, if a call led to that `break`

Status: open

**Found by** a second reader of the tests of replays.

**How it shows.** A plain flag that the body sets chooses which tensors are summed after the loop. A replacement lacks the flag, and another tensor gets the recorded sum.

**Cause.** A replayed call is matched to the record by its kind and turn, and both calls fit it.

**Fix so far.** If the body had made no call before its `break`, an unsharded replacement runs it again, and sets the flag itself (`Training._break_again`). It does so only where recorded calls follow.

**What is left:** shards, and a `break` after `backward()` or another call. The replacement would need the other ranks for that body.

**Why no better matching can end it.** Take a script that adds 99 to a tensor in its loop, and sums that tensor after the `break`. Its replacement makes the same call, with the same input, as one whose flag chose another tensor.
The first is due the recorded sum, and the second is not. To compare inputs would bring K2 back for every running total, which is far more common.

**Tests.** `test_a_replacement_that_has_missed_a_break_adds_to_no_sum_that_its_flag_has_chosen`, and `test_a_replacement_sets_the_flag_of_a_break` in `tests/replica/test_replays.py`, where the remainder is expected to fail.
