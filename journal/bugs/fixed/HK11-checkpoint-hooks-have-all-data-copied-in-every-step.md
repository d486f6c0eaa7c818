# With both checkpoint hooks, all of a module's data was copied in every step

**Found by** an independent check of the fixes to the adapters.

**How it showed.** A constant table and a tensor of 120 MB took a step from 40 to 1,020 ms.

**Cause.** AD2's fix noted every attribute, since it can't ask the hook what the state is.

**Fix.** A large container or tensor counts as a constant if neither the trial's checkpoint nor the model has anything of its size. It is noted again from the step after its length, or a tensor's version, has changed.

**Cost.** If the hooks add arrays to the checkpoint, all is still copied, because of AG2. If the hooks save such a table only later, or in another size, the undo may miss its first change, or writes that leave its length and version alone.

**Test.** `tests/frameworks/test_attributes.py`.
