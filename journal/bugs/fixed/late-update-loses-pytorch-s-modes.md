# A late `update` ran outside the `no_grad` or `autocast` that was around its block

Status: fixed

**How it showed.** A loop on `comm.committed` ran `with torch.autocast(...), comm.iteration(update)`, and caught a `Timeout` from leaving. That rank's `update` multiplied in float32, where on time it used bfloat16, with no error.
Under `torch.no_grad()` or `torch.inference_mode()` it ran with gradients on, where a change to a parameter in place raises.

**Cause.** The loop's test applies a late `update`, and the test is outside that `with`. The snapshot didn't keep the thread's modes.

**Fix.** It keeps inference mode, the gradient mode, and autocast for the CPU and CUDA, and sets those that differ while `update` runs.
Anything else that is entered around the block, such as a lock or a CUDA stream, is still not entered again: see [what remains](late-update-reads-what-no-snapshot-covers.md).

**Test.** `tests/test_late_update_modes.py`. Autocast for CUDA was not run.

**Cost.** None known.

**Attempts to break it.** An independent check compared a late `update` with one on time under seven nestings of the modes, such as `autocast` turned off inside `autocast`, with AdamW. The modes were right in all.
In two, the values differed, since [the cache of casts is gone](late-update-lacks-autocasts-cache.md).
