# A job that Slurm pre-empted with a grace time was never requeued

Status: fixed

**Found by** an independent check of ordinary users and schedulers.

**How it showed.** It saved itself, and ended as `FAILED` with no restart.

**Cause.** Slurm requeues only a job that still runs when the grace time ends.

**Fix.** The recipe requeues itself if its step has failed and the job has a `PreemptTime`.

**Test.** `tests/reproducers/operators/slurm_preemption_with_grace_time_is_not_requeued.py`.

**Cost.** The job is requeued under `PreemptMode=CANCEL` too, if it has a grace time.
