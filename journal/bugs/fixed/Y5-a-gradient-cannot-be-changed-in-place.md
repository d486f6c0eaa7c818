# `p.grad += 0.01 * p` ended the job

**Found by** an independent check of the fixes to `Replica`.

**How it showed.** `RuntimeError`, as did `p.grad.detach_()`.

**Cause.** Since T14's fix, `grad` was a view that had been made under `no_grad`.

**Fix.** It is detached.

**Test.** The reproducer.

**Cost.** A `detach()` for each parameter in each step.
