# A donor fails if it heals in the middle of an FSDP2 pass after a `break`

Status: open

**How it showed.** In an independent check, all ranks left a loop by `break` between the forward and the backward pass, and then evaluated the sharded model. A replacement arrived just then. Its donor raised `aten.addmm.default got mixed torch.Tensor and DTensor`. With the `break` before the forward pass, all went well.

**Cause.** The root module is still gathered, so the first collective is an inner module's, and [the empty iteration](bug-no-collective-works-after-a-break.md) comes in the middle of the pass. A heal reads the model's `state_dict`, for which FSDP2 reshards the root. Before there was that iteration, this script failed even with no fault.

**Fix.** None, and none was built. Resharding at the `break` would make a forward pass need a collective where it now needs none, and so stall a script that evaluates on one rank. Gathering again after the heal is a collective too, which only the donors would know of. Call `replica.wait_for_all` after the `break`.

**Test.** `test_a_sharded_model_that_is_evaluated_after_a_break_heals_a_replacement` in `tests/test_replica_calls_after_a_break.py` is expected to fail.

**Cost.** None.
