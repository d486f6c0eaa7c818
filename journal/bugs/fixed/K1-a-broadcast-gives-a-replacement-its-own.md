# A broadcast gives a replacement its own value

**Found by** an independent check of what the project admitted.

**How it showed.** Rank 0 works a class weight out in `setup`, and broadcasts it. Rank 1's replacement gets its own placeholder. P200, P14.

**When.** One kill, defaults. A framework's `broadcast` in `setup` or at an epoch's start gives the replacement its own placeholder: 1.0 for 2.556. Other weights, exit 0, no warning.

**Cause.** A replacement makes no call before its first iteration, and took its own input for the result.

**Fix.** The job records these results (`_backend/results.py`). A replacement fetches the record at its first such broadcast, and raises if the job has none yet. A job that resumes by itself makes the call anew. See [the design](../../design/replays-and-hooks.md).

**Cost.** One more transfer of the state, in a replacement whose set-up broadcasts.

**Test.** Its reproducer.
