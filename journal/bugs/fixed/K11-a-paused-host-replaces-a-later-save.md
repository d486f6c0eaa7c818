# A paused host with a wrong clock replaced a later save

**Found by** the project's own review, and shown by an independent check of the known issues.

**How it showed.** A host was paused before its first `save_checkpoint`. The job ran again on a clock two minutes off, and saved iteration 30. The host woke, and replaced that with 5.

**Cause.** At its first look, a process believed the time in another run's save's name.

**Fix.** It asks the file system for that save's age, by comparing its time with a new file's. That can still be wrong, in a frozen VM or where writers set files' times. So such a save of more iterations is not deleted until the process has committed again. Never to replace it was rejected: a shorter rerun that saves only at its end would lose its result.

**Test.** The reproducer. In tests/checkpoint/test_lone_saves.py, the test of wrong clocks has its two missing cases, and a new one loads the save that was kept.

**Cost.** The folder may hold one more save for a while. In those rare cases `.metadata` still names the older state until the live job's next save.
