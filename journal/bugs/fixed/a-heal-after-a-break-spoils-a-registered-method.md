# A donor fails if it heals after a `break`, in a pass of one of FSDP2's registered methods

Status: fixed

**Fixed** by [deciding at the `break`](../../design/a-kill-at-a-break.md). No heal runs inside a collective. The test is in `tests/replica/test_after_a_break.py`.

**How it showed.** In an independent check, all ranks left a loop by `break` between the forward and the backward pass. One replica then called `model.generate`, which was
registered with `register_fsdp_forward_method`. A replacement arrived just then, and its donor raised `aten.addmm.default got mixed torch.Tensor and DTensor`. With no fault the script is right.

**Cause.** [The fix for `forward`](a-heal-after-a-break-reshards-in-a-pass.md) reshards in a hook of the root module, and such a method runs no hooks of the root.

**Fix.** None tried. Call `replica.wait_for_all` after the `break`.

**Test.** `test_a_donor_may_heal_after_a_break_in_a_pass_of_a_registered_method` in `tests/test_replica_calls_after_a_break.py` is expected to fail.

**Cost.** None, since nothing has changed.
