# A forked child saw its parent's later writes to a shared array

Status: fixed. Found by an independent check of the data path.

**How it showed.** A worker saved 20.0 in place of 2.0.

**Cause.** A private mapping shows later writes to its file, until the child writes to that page.

**Fix.** A fork copies the smallest shared arrays, up to 64 MiB in all. The child can't touch the others: it ends by SIGSEGV, and says why. See [the decision](../../design/what-a-forked-child-sees.md).

**Test.** `tests/api/test_forks.py`.

**Cost.** Up to 64 MiB, and the time to copy them, for each fork. A child can no longer use a larger array.
