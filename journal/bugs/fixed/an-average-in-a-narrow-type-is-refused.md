# `Replica` may still refuse a moving average in a 16-bit type that gets gradients

Status: fixed

**Fixed** by [the contract](../../design/a-contract-in-place-of-guesses.md), which makes it the rule: an average that gets gradients must be in `state`, in every type.

**How it showed.** An independent check of [the fix for moving averages](a-moving-average-is-taken-for-a-stray.md) kept a mean teacher in bfloat16, in a job without heals, and cleared its gradients unread. The script was right, and was refused. In a check of the rule alone, it missed some true averages in float16 too. A later check found 4 of 20 mean teachers in float32 or float64 refused. All four were in float32, with a decay of 0.999 or more. They had been refused before that fix too, and their cause was not traced.

**Cause.** Rounding leaves such values where they were, or takes them away from the model's. The rule allows neither.

**Fix.** None was built. To allow for that rounding would pass any small step of training too, and turn a refusal into replicas that differ in silence. Call the average under `no_grad`, or pass it in `state`.

**Test.** `test_an_average_in_bfloat16_whose_gradients_are_cleared_unread_is_not_refused` in `tests/test_replica_outside_the_model.py`, which is expected to fail.

**Cost.** None.
