# A second optimizer in `state` was never stepped

**Found by** an independent check of `Replica`.

**How it showed.** With `Replica(model, muon, state=[adamw])`, AdamW's parameters never moved.

**Cause.** The default update stepped only the first.

**Fix.** It steps each, but not one that another wraps. Two that share a parameter are refused without `update=`, since the script may mean either. So is a scheduler that is no `LRScheduler`, whose `step` may take arguments or be meant for each epoch (`scheduler_that_nothing_would_step` in `tests/replica/test_refusals.py`).

**Test.** `a_second_module_with_its_optimizer` in `tests/replica/test_all_gradients.py`, and the reproducer.

**Cost.** A script that kept an idle optimizer in `state` needs `update=`.
