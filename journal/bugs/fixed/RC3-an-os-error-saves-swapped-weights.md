# An `OSError` saved weights that the body had swapped

Status: fixed

**Found by** an independent check of the fixes to `Replica`. No release had it.

**How it showed.** A body swapped averaged weights in by `weight.data.copy_()`, and its read of held-out data raised on all ranks. The next launch resumed with those weights, and ended 0.11 from an undisturbed run.

**Cause.** The save after an `OSError` took the weights for unchanged if their versions and addresses were. A write through `.data` changes neither.

**Fix.** That save is undone.

**Cost.** [K3](../open/K3-sigterm-kills-the-loaders-workers.md) is open for an `OSError` again: such a job resumes from its last checkpoint.

**Test.** `tests/reproducers/replicas/os_error_saves_swapped_weights.py`.
