# A replacement was refused for NaN gradients that its optimizer drops

Status: fixed

**Found by** an independent check of the fixes to `Replica`, from the code. No release had it.

**How it showed.** A script gathered a figure between loops, and its optimizer's hook replaced NaN gradients by 0. A replacement raised `ConfigError` in a later loop, whose first batch gave NaN for another reason.

**Cause.** [K2](../open/K2-a-sum-between-loops-gives-a-replacement.md)'s check took every default update without a scaler for one that applies NaN.

**Fix.** It runs only if nothing but PyTorch's code comes between the gradients and the weights (`DefaultUpdate.applies_nan`).
To end the check after a process's first good update would still refuse a bad first batch, and would miss a gather that only a later loop uses.

**Cost.** A script with such a hook, or with another library's optimizer, is not checked, like one with an `update=` of its own. A gather's NaN can reach its weights, as in 0.1.0.

**Test.** `test_a_replacement_may_have_nan_gradients_that_its_optimizer_drops`.
