# A replacement that has missed a `break` may take another call's result

Status: open

**Found by** a second reader of the tests of replays.

**How it shows.** A plain flag that the body sets chooses which tensor is summed after the loop. A replacement lacks the flag, and its other tensor gets the recorded sum.

**Cause.** A replayed call is matched to the record, and both calls fit it.

**Test.** None is expected to fail: `test_a_replacement_that_has_missed_a_break_adds_to_no_sum_that_its_flag_has_chosen` accepts that difference.
