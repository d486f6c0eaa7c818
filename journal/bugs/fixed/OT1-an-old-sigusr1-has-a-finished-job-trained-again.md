# One SIGUSR1, however long ago, kept a finished job from being noted in its folder

**Found by** an independent check of the operator's tools. It came with the fix of SG4.

**How it showed.** A program reports its progress on SIGUSR1. Later a host is cut off, and the operator wrongly evicts the others there. Once they had finished, that host trained the job again. P92, P123.

**Cause.** A rank left the note of a finished job only if no signal could have stopped it. But its launcher exits with 0 unless it has had SIGTERM too.

**Fix.** A rank under a launcher also leaves the note if it knows of no SIGTERM, from its agent or its own handler. That covers a program that blocks or ignores SIGTERM too. To forget a warning after some time would only have guessed how soon a program stops on one.

**Cost.** If a program stops on a warning, and SIGTERM comes only between its `close()` and its exit, its launcher exits with 143 though the note is there. A host that has slept through all that then exits with 0, as it does if the others have had no SIGTERM. With no launcher, a rank that has had a warning still leaves no note, and such a host waits, as in d2df974d.

**Test.** `tests/reproducers/histories/old_sigusr1_has_a_finished_job_trained_again.py`.
