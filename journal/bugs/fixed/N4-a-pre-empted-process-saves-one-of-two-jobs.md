# Pre-empting a process that is in two jobs saved only one

**Found by** an independent check of the connectors.

**How it showed.** The launcher still ran after 218 s, and the second job resumed at 0.

**Cause.** The program's thread waited to enter the first job, which had paused, and so never came to the second's entry.

**Fix.** Such a thread tells the agents of its other jobs that it is `WaitingElsewhere`, and saves for them. A second job under `Replica` still can't save there.

**Test.** Its reproducer.

**Cost.** The second job pauses only after `patience`.

**What is left.** `copies/preemption_saves_one_of_two_replica_jobs.py`, expected to fail. A `Replica`'s file names the loop that it is about to enter, and the second job's is unknown until the script comes to it.
