# After a late `update`, a `while` that counted by its state lost a pass on that rank alone

Status: fixed

**How it showed.** A `while len(updates) < 4` that pulled the batches a to e from an iterator trained on a, b, d and e, with no error. One that also counted its passes made an update too few.
One with two blocks skipped the second. And a body with DDP, or one that looked up the batch past the last, ended the rank with an error. No release had this.

**Cause.** [The fix for a loop that overran](late-update-makes-a-loop-overrun.md) made the next block void whenever the update had changed anything that the test names, which a
count always is. Unlike an abort, that reached no other rank. And the void block absorbed only `Aborted`, which DDP turns into a `RuntimeError`.

**Fix.** A block is void only if the late update ends the loop. For that it must be the same block as the late one, and a condition of the loop's end must be false before the update and true after it.
Only conditions that call nothing but `len`, `int`, `float` and `abs` are evaluated. A void block absorbs any `Exception`, since on time its body would not have run.

**Test.** `tests/test_late_update_passes.py`.

**Cost.** A loop whose test calls a method, or which has two blocks, [may overrun as it used to](late-update-reads-what-no-snapshot-covers.md).

**Attempts to break it.** An independent check ran a test that reads `comm.committed` through a property, which did no harm. By reading it found one limit: a single condition that adds
the state to a variable which the pass has already changed, as in `while passes + len(updates) < n`, may lose its last pass.
A second check ran that and its siblings, and [broke the fix in 16 ways](void-block-costs-a-right-loop-a-batch.md). All but one are mended.
