# An abort forgets `set_trigger()`

Status: fixed

**Found by** an independent check of generated scripts.

**How it shows.** `set_trigger()` asks to stop, and `check_trigger()` comes before the step, as the guide advises. That clears the flag, and an abort doesn't put it back. So the job trains on to its end.

**Cause,** from reading: `check_trigger` clears `flag_tensor`, which `_Run.save` (`accelerate.py:319`) leaves out of the undo and the heal.

**Fix.** The ranks pool their triggers as they meet before each step. The undo and the heal have the result. During a pre-emption no undo clears it, and no checkpoint has it.

**Cost, and what is left.** None.

**Test.** `tests/reproducers/scripts/accelerate_abort_forgets_the_trigger.py`.
