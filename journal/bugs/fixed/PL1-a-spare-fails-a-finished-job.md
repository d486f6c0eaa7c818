# A SIGTERM during the final save made a spare fail a finished job

Status: fixed

**Found by** an independent check of the promises.

**How it showed.** One launcher got SIGTERM after the last commit. Its rank finished, and it exited with 0. A spare then took the finished place, or exited with 86.

**Cause.** After a notice the agent dropped a rank's goodbye, so that a spare could take its place. But the launcher counted the same rank as finished.

**Fix.** The agent passes on the goodbye of a rank that has said that it ends by itself, which is the launcher's own test.

**Test.** `core/notice_in_the_final_save_fails_a_spare.py` in `tests/reproducers`.
