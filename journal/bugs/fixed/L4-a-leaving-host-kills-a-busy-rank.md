# A drain or a notice killed a rank in its evaluation, or in its final save

**Found by** an independent check of a job's life.

**How it showed.** The others' sum raised and the state was lost, or the model lacked a part though all exited with 0.

**Cause.** After `patience` and two iterations the pause was due, whether the ranks were at rest or not.

**Fix.** A drain is granted only while every rank waits to enter, and none has closed. A notice is held while a rank is at work after a commit, or is saving, with no limit.

**Test.** Its three reproducers, and the test of a busy rank in `tests/launcher/test_last_copy.py`.

**Cost.** A rank that hangs between iterations holds SIGTERM back, and pauses the job, until the scheduler kills or the operator sends SIGINT.
