# No replacement can join after pruning

**Found by** an independent check of `Replica`.

**How it showed.** The script prunes a layer between two loops, which adds a buffer. A rank is killed in the second. Its replacement replays the script, and so prunes too. The job must end with an undisturbed run's weights. In the control the kill comes in the first loop.

**Cause,** from reading: `healing.py:59-62` loads the job's state strictly while the process is still in an earlier loop. Also any new buffer or module there.

**Fix.** A process that is behind passes over a state that doesn't fit yet. Its last heal is as strict as ever. See [the design](../../design/replays-and-hooks.md).

**Cost.** None.

**Test.** Its reproducer.
