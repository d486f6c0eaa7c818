# An abort averages a teacher twice

**Found by** an independent check of the frameworks' adapters.

**How it showed.** A kill in a training step changes the weights, though max_missing is 0. The script is a mean teacher. Both models are prepared, so Accelerate's checkpoint holds both. The survivors run the line after the aborted optimizer.step(), and nothing undoes it.

**Cause.** The undo of the lines that run in vain left the weights out.

**Fix.** `Driver.run_in_vain` copies the whole state, and puts it back. See [the design](../../design/replays-and-hooks.md).

**Cost.** One copy at each fault.

**Test.** Its reproducer.
