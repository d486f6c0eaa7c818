# A block was made void though its loop would have gone on, and that rank lost a batch

Status: fixed

**How it showed.** After a late `update`, `while passes + len(updates) < 7` made three updates where four are right, with no error. Fourteen other loops lost a pass or a batch too. They had a flag or a budget that the pass changes,
a flag that is set during the wait, a property with effects, a `continue` before the `if` that leaves, two blocks from one line, an edited file, or an iterator that the next epoch or loop goes on with. No release had this.

**Cause.** [The block](late-update-costs-a-loop-a-pass.md) evaluated the loop's test with the values of the middle of a pass, and not with those that the loop had seen. It also took any block from the same lines for the next pass.

**Fix.** The operands are noted as leaving the block fails. A condition counts only if they are plain values, the loop's lines assign to none, and all are the same just before the update. It is evaluated right around the update, and not around the wait.
The block must come by the same calls, in the same run of the loop, with no loop in between. The file must be as it was. The function must have no loop around or after this one, and no further use for an iterator that the loop calls `next` on.
In any doubt the block is real, as it was before there were void blocks.

**Test.** `tests/test_late_update_void_blocks.py`. Its cases that pass also do so with void blocks turned off.

**Cost.** More loops [may make one iteration too many](late-update-reads-what-no-snapshot-covers.md), as they used to. That page also has the case that is left: the library can't see all that a void pass does, so a later loop may still miss a batch.

**Attempts to break it.** An independent check ran two more forms of that case, and both lost a batch: `pop(0)` from a list that was passed in, and `iter` of an iterator that was.
No reading of the source can see that a function will be called again, so they stay open.
