# Pre-empting a process that is in two jobs saved only one

**Found by** an independent check of the connectors.

**How it showed.** The launcher still ran after 218 s, and the second job resumed at 0.

**Cause.** The program's thread waited to enter the first job, which had paused, and so never came to the second's entry.

**Fix.** Such a thread tells the agents of its other jobs that it is `WaitingElsewhere`, and saves for them.

**Test.** Its reproducer.

**Cost.** The second job pauses only after `patience`.

**Second fix.** A `Replica` that is between loops saves the state in which its last loop ended, which it keeps anyway for replacements. The file has that loop still open, so a resumed script ends it with a commit, and runs the lines after it once.
We first wrote the loop as ended. The resumed ranks then left it by an abort, and the job hung at the script's next call.

That serves a job's first `Replica`, outside a framework's adapter: the others have state that is not kept at a loop's end.

**Test.** `copies/preemption_saves_one_of_two_replica_jobs.py`, and `tests/launcher/test_two_replica_jobs.py`.
