# A resume can be wrong if the script skips the save that it came from, and changes the state on both sides of it

Status: open

**Found by** an independent check of backup and restore.

**How it showed.** A script lowers the learning rate and saves after each epoch. It is killed in epoch 3, and resumes from that save. Each order of the lines between two loops must end with an undisturbed run's weights.

**Cause,** from reading: a checkpoint says which loops have ended, and not where between them it was made (`_replica/position.py:193`, `resuming.py:32`). Fix: store the save's place: the last loop, and which save since. Replay up to that call, and put the state back there.  The same cause, LOST: `final-save-after-a-resume-…`. After a resume from the last epoch's save, `is_replaying` never ends. `save_checkpoint("final")` after `wait_for_all` writes nothing, with no warning and exit code 0 (`_replica/saving.py:35`).

**Fix so far.** A save between loops stores its place, and the replay ends there. If the state has not changed since the loop's end, that is the place, so a resumed script need not come to the same save. See [the design](../../design/replays-and-hooks.md).

**Cost.** A digest of the state at each loop's end.

A save also notes what has changed since the loop's end. A resumed script that skips it, and has changed anything else, may get `ConfigError` with the remedy, and the checkpoint stays.

**What is left:** one value that changes both before and after the skipped save. The replay shows only the two changes together, and to refuse them all would refuse a scheduler's step before a save by the clock. So is any change after a skipped save that has a changed part of `state`: to refuse those [refused sound scripts](../fixed/ST2-a-resume-from-the-best-epoch-is-refused.md).

**Tests.** Its reproducer, and `tests/replica/test_resuming.py`, where the remainder is expected to fail.
