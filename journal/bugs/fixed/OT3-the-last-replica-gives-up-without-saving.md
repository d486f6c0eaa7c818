# A replica that waited in vain for an heir gave its state up unsaved

**Found by** an independent check of the operator's tools. 0.1.0 has it too.

**How it showed.** A replacement could not start. The last replica had to start again, waited `timeout`, and exited. The job's folder was empty. P60.

**Cause.** With `max_missing` its empty attempts commit. So it never waited to enter, which is what has a rank save.

**Fix.** Its ranks agree that the time is up, save after that commit, and leave once the files are written. A spent replica and one that has left a `for` loop now ask the same question, `ask_who_keeps`.

**Cost.** One save before such an exit, and two small calls in each empty attempt of a spent replica.

**Test.** In `tests/reproducers/known/`: `spent_replica_gives_up_without_saving.py` and `leaver_gives_the_last_copy_up_without_saving.py`.
