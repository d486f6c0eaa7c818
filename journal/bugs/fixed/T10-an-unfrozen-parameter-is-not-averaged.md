# A parameter that the body unfroze was not averaged

**Found by** an independent check of `Replica`.

**How it showed.** Replicas ended 0.39 apart, with exit code 0.

**Cause.** Frozen parameters had no hook, and were looked for by `requires_grad` after the body.

**Fix.** All have a hook, and [the census](../../design/one-owner-of-the-gradients.md) says which have a gradient.

**Test.** `layers_that_the_body_thaws_and_freezes` in `tests/replica/test_all_gradients.py`, and the reproducer.

**Cost.** One small step in each iteration.
