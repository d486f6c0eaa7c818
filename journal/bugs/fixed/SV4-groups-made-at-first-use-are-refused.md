# Two groups of the same ranks, each made at its first use, ended a healthy job

**Found by** an independent check of the latest fixes. It was a regression.

**How it showed.** The group for training raised `ConfigError` after the first evaluation.

**Cause.** Each attempt counted its groups afresh, so both got one identity, and the older was refused.

**Fix.** That count is undone. Merely to drop the refusal would let two threads mix the two groups' calls.

**Cost.** [D5](../open/D5-one-kill-ends-a-job-that-makes.md) is open again, as in 0.1.0. It takes a fault, and this took none.

**Test.** `tests/reproducers/folders/groups_made_at_first_use_are_refused.py`.
