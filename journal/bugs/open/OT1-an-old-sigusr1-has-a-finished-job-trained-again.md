# One SIGUSR1, however long ago, kept a finished job from being noted in its folder

**Found by** an independent check of the operator's tools. It came with the fix of SG4.

**How it showed.** A program reports its progress on SIGUSR1. Later a host is cut off, and the operator wrongly evicts the others there. Once they had finished, that host trained the job again. P92, P123.

**Cause.** A rank left the note of a finished job only if no signal could have stopped it. But its launcher exits with 0 unless it has had SIGTERM too.

**Test.** `tests/reproducers/histories/old_sigusr1_has_a_finished_job_trained_again.py`.
