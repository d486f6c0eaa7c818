# A donor fails if it heals in the middle of an FSDP2 pass after a `break`

Status: fixed

**How it showed.** In an independent check, all ranks left a loop by `break` between the forward and the backward pass, and then evaluated the sharded model. A replacement arrived just then. Its donor raised `aten.addmm.default got mixed torch.Tensor and DTensor`. With the `break` before the forward pass, all went well.
If a `barrier` came before the evaluation, the donor gathered the root again, and the rest of its replica didn't. They then computed with the wrong layer, with no error in that pass, or stalled.

**Cause.** The root module is still gathered, so the first collective is an inner module's, and [the empty iteration](no-collective-works-after-a-break.md) comes in the middle of the pass. A heal reads the model's `state_dict`, for which FSDP2 reshards the root. Before there was that iteration, this script failed even with no fault.

**Fix.** All ranks reshard before that iteration, unless a pass is under way. And if the `break` has left a model gathered only in part, its next forward pass reshards first. So the iteration comes at the root's gather, when a heal can take nothing away.
The `break` itself reshards nothing, so one rank alone can still read the root's weights, or evaluate a model that is gathered in full.
By reading, the fix misses a pass that begins elsewhere than in the root's `forward`, and one of a fully gathered model that makes a collective of its own. If the replacement's own replica evaluates too, [that still stalls](a-rank-that-returns-after-a-break-stalls-the-job.md).

**Test.** `test_a_sharded_model_that_is_evaluated_after_a_break_heals_a_replacement` in `tests/test_replica_calls_after_a_break.py`. All three cases failed without the fix.

**Cost.** One more gather of the root. After a `break` and a collective, a forward pass needs all ranks of the replica, as it does after any loop.

**Attempts to break it.** An independent check ran seven scripts on a model of three parts, with and without a kill, and compared their values with one process's. After the `break` they evaluated twice, called an inner module first, gathered
the `state_dict` or trained on; one broke after backward, and one had `reshard_after_forward=False`. All were right, but for [a registered method beside a heal](a-heal-after-a-break-spoils-a-registered-method.md), which is open.
A second check ran the test above on a compiled model (eager backend), and it passed. With no fault, such a model, and a backward pass after an evaluation, were right with Driftsum and with Gloo inside. `tests/test_sharded.py` and `tests/checkpoint/test_checkpoints.py` passed.
One rank that ran a gathered model alone stalled. That [is fixed with Gloo inside](a-pass-after-a-break-reshards-with-gloo-inside.md), and [open with Driftsum inside](a-gather-by-hand-after-a-break-is-undone.md).
