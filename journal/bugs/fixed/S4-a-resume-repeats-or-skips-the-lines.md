# A resume repeats or skips the lines between loops, and its final save may write nothing

**Found by** an independent check of backup and restore.

**How it showed.** A script lowers the learning rate and saves after each epoch. It is killed in epoch 3, and resumes from that save. Each order of the lines between two loops must end with an undisturbed run's weights.

**Cause,** from reading: a checkpoint says which loops have ended, and not where between them it was made (`_replica/position.py:193`, `resuming.py:32`). Fix: store the save's place: the last loop, and which save since. Replay up to that call, and put the state back there.  The same cause, LOST: `final-save-after-a-resume-…`. After a resume from the last epoch's save, `is_replaying` never ends. `save_checkpoint("final")` after `wait_for_all` writes nothing, with no warning and exit code 0 (`_replica/saving.py:35`).

**Fix.** A save between loops stores its place, and the replay ends there. If the state has not changed since the loop's end, that is the place, so a resumed script need not come to the same save. See [the design](../../design/replays-and-hooks.md).

**Cost.** A digest of the state at each loop's end. A script that skips that save as it resumes, and changes the state both before and after it, still loses the later change.

**Test.** Its reproducer.
