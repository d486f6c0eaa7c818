# A borrowed result changed while a forked child held it

Status: fixed. Found by an independent check of the data path.

**How it showed.** A worker saved step 8's sum as step 0's.

**Cause.** Only the parent's references kept the loan, and the agent reused its memory.

**Fix.** What is borrowed at a fork stays on loan until that child and its descendants have ended. See [the decision](../../design/what-a-forked-child-sees.md).

**Test.** `tests/api/test_forks.py`.

**Cost.** A lock and a map's entry for each borrowed result. While such a child lives, its results' memory, one descriptor, and a system call or two for each call.
