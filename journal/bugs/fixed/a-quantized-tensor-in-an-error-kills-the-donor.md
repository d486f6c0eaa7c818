# A quantized tensor in an exception ends the next donor

Status: fixed

**How it showed.** In an independent check, all ranks left `replica.run` by an exception that held a quantized tensor. At the next heal, the donor raised `NotImplementedError`.

**Cause.** It came with [the copy of the exception](a-failed-run-looks-like-a-second-try.md), which took that tensor for plain data. A heal can't carry it.

**Fix.** The copy leaves it out.

**Test.** `test_a_donor_survives_an_error_with_a_tensor_that_no_heal_can_carry` in `tests/test_replica_early_exits.py`, which failed without the fix.

**Cost.** None.

**Attempts to break it.** An independent check put 13 other things in the exception, and replaced a rank: sparse, conjugate, empty and expanded tensors, rare types such as `float8` and `uint4`, a huge integer and a lone surrogate. No donor failed, and 12 ended as an undisturbed run does.
With a nested tensor no copy of the exception is made, so the replacement [stays in the first loop](a-failed-run-looks-like-a-second-try.md).
