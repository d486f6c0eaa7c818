# An abort did not undo a declared tensor that began as a class's attribute

**Found by** an independent check of ordinary scripts. d2df974d has it too.

**How it showed.** A callback counted 8 steps as 9.

**Cause.** The undo loaded the old value into the instance, and then deleted that attribute, since only the class had had it before. That uncovered the class's tensor, which the body had changed in place.

**Fix.** The undo refills a class's tensors of one element too.

**Cost.** None to speak of.

**Test.** `tests/reproducers/scripts/lightning_undo_deletes_a_restored_tensor.py`.
