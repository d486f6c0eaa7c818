# A scale that was trained by hand passed for part of a moving average

Status: fixed

**How it showed.** In a job without heals, `update` kept a mean teacher that got gradients, and also trained one value outside the model, by hand. Nothing averaged that value's gradient, yet the script ran. It came from [the fix for moving averages](a-moving-average-is-taken-for-a-stray.md), and had been refused before.

**Cause.** Any step of a single value is straight. So it passed for as long as it moved towards a bias of its shape, and the teacher supplied the eight values that must fit.

**Fix.** A single value passes only if its rate is that of a longer tensor that passes, but for rounding.

**Test.** `test_a_trained_scale_does_not_pass_for_part_of_an_average` in `tests/test_replica_outside_the_model.py`.

**Cost.** An average of single values alone, or at a rate of their own, is judged as it was before that fix. In 2,304 updates of true averages, in four types and at four rates, as many single values passed as without this rule.

**Attempts to break it.** An independent check ran 20 mean teachers with two parameters of a single value, in float32 and float64, with decays from 0 to 0.9999. The fix refused none that had run without it. [Four were refused either way](an-average-in-a-narrow-type-is-refused.md).
